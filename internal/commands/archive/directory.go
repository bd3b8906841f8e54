package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/keyspace.git/internal/commands/backup"
	"example.com/keyspace.git/internal/replica/disk"
)

type directory struct {
	root  string
	files disk.FS
}

func (d directory) String() string { return d.root }

func (d directory) Lock() (io.Closer, error) {
	if err := d.files.MakeDir(d.root); err != nil {
		return nil, err
	}
	lock, err := d.files.Lock(d.root)
	if errors.Is(err, disk.ErrLocked) {
		return nil, fmt.Errorf("%s is in use, as by another backup", d.root)
	}
	return lock, err
}

func (d directory) Save(_ context.Context, name string, write func(io.Writer) error) error {
	name = filepath.Join(d.root, name)
	if err := d.files.MakeDir(filepath.Dir(name)); err != nil {
		return err
	}
	return backup.Save(d.files, name, write)
}

func (d directory) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return os.Open(filepath.Join(d.root, name))
}

func (d directory) List(_ context.Context) (names []string, err error) {
	err = fs.WalkDir(os.DirFS(d.root), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case name == "lost+found": // of a file system that the archive has to itself
			return fs.SkipDir
		case errors.Is(err, fs.ErrNotExist):
			return nil
		case err == nil && !entry.IsDir():
			names = append(names, name)
		}
		return err
	})
	return names, err
}

func (d directory) ListIn(_ context.Context, folder, after string) (names []string, err error) {
	entries, err := os.ReadDir(filepath.Join(d.root, folder))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		name := folder + entry.Name()
		if entry.IsDir() {
			name += "/"
		}
		if name > after {
			names = append(names, name)
		}
	}
	return names, err
}

func (d directory) Remove(_ context.Context, name string) error {
	name = filepath.Join(d.root, name)
	err := d.files.Remove(name)
	_ = os.Remove(filepath.Dir(name)) // if that was its last file
	return err
}

func (directory) CheckRemovals(context.Context) error { return nil }
