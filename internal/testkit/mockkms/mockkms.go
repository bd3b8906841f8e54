// Package mockkms is a KMS v2 plugin for tests and drills. Its keys follow from their IDs, so it guards nothing.
package mockkms

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"errors"
	"net"
	"sync/atomic"

	"google.golang.org/grpc"
	kms "k8s.io/kms/apis/v2"
)

var errDown = errors.New("the KMS is down")

// A Plugin is safe for concurrent use.
type Plugin struct {
	kms.UnimplementedKeyManagementServiceServer
	// Down fails every call, and CannotDecrypt only those that decrypt.
	Down, CannotDecrypt atomic.Bool
	// Decrypts counts the calls to decrypt.
	Decrypts atomic.Int64

	keyID  atomic.Pointer[string]
	server *grpc.Server
}

// Serve listens on a new Unix socket until Close.
func Serve(socket string) (*Plugin, error) {
	listener, err := net.Listen("unix", socket)
	if err != nil {
		return nil, err
	}
	p := &Plugin{server: grpc.NewServer()}
	p.Rotate("first")
	kms.RegisterKeyManagementServiceServer(p.server, p)
	go func() { _ = p.server.Serve(listener) }() // which ends only at Close
	return p, nil
}

// Close removes the socket.
func (p *Plugin) Close() { p.server.Stop() }

// Rotate changes the key that encrypts.
func (p *Plugin) Rotate(keyID string) { p.keyID.Store(&keyID) }

// Status is the plugin API's.
func (p *Plugin) Status(context.Context, *kms.StatusRequest) (*kms.StatusResponse, error) {
	if p.Down.Load() {
		return nil, errDown
	}
	return &kms.StatusResponse{Version: "v2", Healthz: "ok", KeyId: *p.keyID.Load()}, nil
}

// Encrypt is the plugin API's.
func (p *Plugin) Encrypt(_ context.Context, r *kms.EncryptRequest) (*kms.EncryptResponse, error) {
	if p.Down.Load() {
		return nil, errDown
	}
	id := *p.keyID.Load()
	annotations := map[string][]byte{"region.kms.example.com": []byte("here")}
	return &kms.EncryptResponse{KeyId: id, Ciphertext: cipherOf(id).Seal(nil, nil, r.GetPlaintext(), []byte("here")), Annotations: annotations}, nil
}

// Decrypt is the plugin API's. It needs the annotations that Encrypt gave.
func (p *Plugin) Decrypt(_ context.Context, r *kms.DecryptRequest) (*kms.DecryptResponse, error) {
	p.Decrypts.Add(1)
	if p.Down.Load() || p.CannotDecrypt.Load() {
		return nil, errDown
	}
	plain, err := cipherOf(r.GetKeyId()).Open(nil, nil, r.GetCiphertext(), r.GetAnnotations()["region.kms.example.com"])
	return &kms.DecryptResponse{Plaintext: plain}, err
}

func cipherOf(keyID string) cipher.AEAD {
	key := sha256.Sum256([]byte(keyID))
	block, _ := aes.NewCipher(key[:])              // which fails only for a key of another size
	aead, _ := cipher.NewGCMWithRandomNonce(block) // and this only for another cipher
	return aead
}
