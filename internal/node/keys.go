package node

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/storage"
)

const (
	keyBlockType  = "COHORTNET PRIVATE KEY SEED V1"
	networkHeader = "Network"
	// checksumHeader is absent in files of the first release, and added when they are read.
	checksumHeader = "Checksum"
	// peerIDFile shows that the data directory has had an identity key, and which one.
	peerIDFile = "peer-id"
)

// Keys are a peer's private keys. In a Config, a nil key is loaded from the data
// directory, or created there.
type Keys struct {
	Identity ed25519.PrivateKey
	Seat     *certificate.PrivateKey
}

// HasIdentity reports whether the data directory may hold an identity key.
func HasIdentity(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, identityKeyFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// loadKeys fills in the missing keys of c.
func (c *Config) loadKeys() error {
	if c.Keys.Identity == nil {
		if err := c.loadIdentity(); err != nil {
			return err
		}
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

// loadIdentity creates a key only in a data directory that has had none, so the peer ID never changes unnoticed.
func (c *Config) loadIdentity() error {
	keyPath, idPath := c.getPath(identityKeyFile), c.getPath(peerIDFile)
	stored, _ := c.FS.ReadFile(idPath) // absent in a new directory, and in one of the first release
	previousID := string(bytes.TrimSpace(stored))
	if _, err := c.FS.ReadFile(keyPath); errors.Is(err, fs.ErrNotExist) && (previousID != "" || c.hasPeerData()) {
		return fmt.Errorf("%w: key file %q is missing, but its data directory has been used (peer ID %.52q); restore the file, or use an empty directory to get a new ID",
			ErrInvalidConfig, keyPath, cmp.Or(previousID, "unknown"))
	}
	seed, err := c.loadSeed(keyPath)
	if err != nil {
		return err
	}
	c.Keys.Identity = ed25519.NewKeyFromSeed(seed)
	id := record.GetPublicKey(c.Keys.Identity).String()
	if id == previousID {
		return nil
	}
	if previousID != "" {
		c.Logger.Warn("the identity key was replaced", "previous_id", previousID, "id", id)
	}
	if err := storage.WriteFile(c.FS, idPath, []byte(id+"\n")); err != nil {
		c.Logger.Warn("cannot store the peer ID", "error", err)
	}
	return nil
}

func (c *Config) hasPeerData() bool {
	return slices.ContainsFunc([]string{registrationDirectory, cohortDirectory}, func(directory string) bool {
		names, _ := c.FS.List(c.getPath(directory)) // a missing directory is empty
		return len(names) > 0
	})
}

// loadSeed returns the 32-byte seed in the key file at path, which it creates if necessary.
func (c *Config) loadSeed(path string) ([]byte, error) {
	network := c.Genesis.NetworkID().String()
	data, err := c.FS.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return c.createSeed(path)
	} else if err != nil {
		return nil, fmt.Errorf("read key file: %w", err)
	}
	if err := c.checkKeyMode(path); err != nil {
		return nil, err
	}
	block, _ := pem.Decode(bytes.TrimPrefix(data, []byte("\ufeff")))
	if block == nil || block.Type != keyBlockType || len(block.Bytes) != ed25519.SeedSize {
		return nil, fmt.Errorf("%w: key file %q is not a PEM block of type %q", ErrInvalidConfig, path, keyBlockType)
	}
	if stored := block.Headers[networkHeader]; stored != network {
		return nil, fmt.Errorf("%w: key file %q belongs to network=%.64q, but the genesis has network=%q; use one data directory per network",
			ErrInvalidConfig, path, stored, network)
	}
	checksum, hasChecksum := block.Headers[checksumHeader]
	if hasChecksum && checksum != computeSeedChecksum(block.Bytes) {
		return nil, fmt.Errorf("%w: key file %q is damaged: its checksum does not match; restore it from a backup, or remove the directory %q to get a new key",
			ErrInvalidConfig, path, filepath.Dir(path))
	}
	if !hasChecksum {
		if err := c.writeSeed(path, block.Bytes); err != nil {
			c.Logger.Warn("cannot add a checksum to a key file", "error", err)
		}
	}
	return block.Bytes, nil
}

func (c *Config) checkKeyMode(path string) error {
	isOpenToGroup, err := storage.CheckKeyMode(path)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidConfig, err)
	}
	if isOpenToGroup {
		c.Logger.Warn("a key file is open to its group", "path", path)
	}
	return nil
}

func (c *Config) createSeed(path string) ([]byte, error) {
	seed := make([]byte, ed25519.SeedSize)
	_, _ = rand.Read(seed) // never fails
	if err := c.FS.MkdirAll(filepath.Dir(path)); err != nil {
		return nil, fmt.Errorf("create key directory: %w", err)
	}
	return seed, c.writeSeed(path, seed)
}

func (c *Config) writeSeed(path string, seed []byte) error {
	headers := map[string]string{networkHeader: c.Genesis.NetworkID().String(), checksumHeader: computeSeedChecksum(seed)}
	return storage.WriteFile(c.FS, path, pem.EncodeToMemory(&pem.Block{Type: keyBlockType, Headers: headers, Bytes: seed}))
}

func computeSeedChecksum(seed []byte) string {
	digest := codec.ComputeDigest("cohortnet/key-checksum/1", seed)
	return hex.EncodeToString(digest[:8])
}
