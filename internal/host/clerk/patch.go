package clerk

import (
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"
)

// The file grows with the machines, and each revision goes to all of them. So it travels as its difference from the one that the receiver last said it had.

const (
	keptFiles    = 16
	maxFileBytes = 16 << 20
)

// A patch is a file, compressed with the file whose hash is Base as the dictionary. A Base of 0 is none.
type patch struct {
	Base uint64 `json:"base,omitempty"`
	Data []byte `json:"data"`
}

// apply fails if the patch is for another file than the one at hand.
func (p patch) apply(to string) (file string, ok bool) {
	if p.Base != 0 && p.Base != xxhash.Sum64String(to) {
		return "", false
	}
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderDictRaw(1, []byte(to)), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxFileBytes))
	if err != nil {
		return "", false
	}
	defer decoder.Close()
	text, err := decoder.DecodeAll(p.Data, nil)
	return string(text), err == nil
}

// A patcher keeps a machine's last files, and makes each patch between them once.
type patcher struct {
	mu    sync.Mutex
	files []*keptFile // the latest is last
}

type keptFile struct {
	hash    uint64
	text    string
	patches map[uint64]func() patch // to it, by their base
}

func (p *patcher) keep(c Copy) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.keepLocked(c)
}

func (p *patcher) keepLocked(c Copy) *keptFile {
	if p.findLocked(c.FileHash).hash == 0 {
		p.files = append(p.files[max(len(p.files)+1-keptFiles, 0):], &keptFile{c.FileHash, c.File, map[uint64]func() patch{}})
	}
	return p.findLocked(c.FileHash)
}

func (p *patcher) findLocked(hash uint64) *keptFile {
	if i := slices.IndexFunc(p.files, func(f *keptFile) bool { return f.hash == hash }); i >= 0 {
		return p.files[i]
	}
	return &keptFile{}
}

// between returns a copy's file, for a machine that has the one with a hash.
func (p *patcher) between(hash uint64, to Copy) patch {
	p.mu.Lock()
	base, target := p.findLocked(hash), p.keepLocked(to)
	made := target.patches[base.hash]
	if made == nil {
		made = sync.OnceValue(func() patch {
			options := []zstd.EOption{zstd.WithEncoderConcurrency(1)}
			if base.hash != 0 {
				options = append(options, zstd.WithEncoderDictRaw(1, []byte(base.text)))
			}
			encoder, _ := zstd.NewWriter(nil, options...) // these options are valid
			return patch{base.hash, encoder.EncodeAll([]byte(target.text), nil)}
		})
		target.patches[base.hash] = made
	}
	p.mu.Unlock()
	return made()
}
