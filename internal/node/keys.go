package node

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/storage"
)

const (
	keyBlockType  = "COHORTNET PRIVATE KEY SEED V1"
	networkHeader = "Network"
)

// Keys are a peer's private keys. In a Config, a nil key is loaded from the data
// directory, or created there.
type Keys struct {
	Identity ed25519.PrivateKey
	Seat     *certificate.PrivateKey
}

// loadKeys fills in the missing keys of c.
func (c *Config) loadKeys() error {
	if c.Keys.Identity == nil {
		seed, err := c.loadSeed(c.getPath(identityKeyFile))
		if err != nil {
			return err
		}
		c.Keys.Identity = ed25519.NewKeyFromSeed(seed)
	}
	if c.Mode != ModeServe {
		c.Keys.Seat = nil
	} else if c.Keys.Seat == nil {
		seed, err := c.loadSeed(c.getPath(seatKeyFile))
		if err != nil {
			return err
		}
		c.Keys.Seat = certificate.NewPrivateKey(certificate.Seed(seed))
	}
	return nil
}

// loadSeed returns the 32-byte seed in the key file at path, which it creates if necessary.
func (c *Config) loadSeed(path string) ([]byte, error) {
	network := c.Genesis.NetworkID().String()
	data, err := c.FS.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return c.createSeed(path, network)
	} else if err != nil {
		return nil, fmt.Errorf("read key file: %w", err)
	}
	if info, err := os.Stat(path); err == nil && info.Mode().Perm()&0o077 != 0 && runtime.GOOS != "windows" {
		return nil, fmt.Errorf("%w: key file %q has mode=%04o and is open to other users; run chmod 600 on it",
			ErrInvalidConfig, path, info.Mode().Perm())
	}
	block, _ := pem.Decode(bytes.TrimPrefix(data, []byte("\ufeff")))
	if block == nil || block.Type != keyBlockType || len(block.Bytes) != ed25519.SeedSize {
		return nil, fmt.Errorf("%w: key file %q is not a PEM block of type %q", ErrInvalidConfig, path, keyBlockType)
	}
	if stored := block.Headers[networkHeader]; stored != network {
		return nil, fmt.Errorf("%w: key file %q belongs to network=%.64q, but the genesis has network=%q; use one data directory per network",
			ErrInvalidConfig, path, stored, network)
	}
	return block.Bytes, nil
}

func (c *Config) createSeed(path, network string) ([]byte, error) {
	seed := make([]byte, ed25519.SeedSize)
	_, _ = rand.Read(seed) // never fails
	if err := c.FS.MkdirAll(filepath.Dir(path)); err != nil {
		return nil, fmt.Errorf("create key directory: %w", err)
	}
	block := &pem.Block{Type: keyBlockType, Headers: map[string]string{networkHeader: network}, Bytes: seed}
	return seed, storage.WriteFile(c.FS, path, pem.EncodeToMemory(block))
}
