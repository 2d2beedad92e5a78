package authority

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/storage"
)

const (
	// SecretFileName is the file in an authority's directory that holds its Secret.
	SecretFileName = "authority.key"
	secretPrefix   = "cohortnet-authority-secret-1:"
)

// Secret is the value from which an authority derives all of its keys. It is the only part of the
// authority's directory that the other authorities cannot restore.
type Secret [32]byte

// GenerateSecret reads a secret from random.
func GenerateSecret(random io.Reader) (secret Secret, _ error) {
	if _, err := io.ReadFull(random, secret[:]); err != nil {
		return secret, fmt.Errorf("generate authority secret: %w", err)
	}
	return secret, nil
}

// SaveSecret writes secret to a private file in directory. It never replaces a different secret.
func SaveSecret(directory string, secret Secret) error {
	path := filepath.Join(directory, SecretFileName)
	if existing, err := LoadSecret(directory); !errors.Is(err, fs.ErrNotExist) && existing != secret {
		return errors.Join(fmt.Errorf("save authority secret: path=%q: %w", path, fs.ErrExist), err)
	}
	if err := (storage.OS{}).MkdirAll(directory); err != nil {
		return err
	}
	return storage.WriteFile(storage.OS{}, path, fmt.Appendf(nil, "%s%x\n", secretPrefix, secret[:]))
}

// LoadSecret reads the secret that SaveSecret wrote to directory.
func LoadSecret(directory string) (Secret, error) {
	path := filepath.Join(directory, SecretFileName)
	data, err := readFile(path)
	if err == nil {
		_, err = storage.CheckKeyMode(path)
	}
	if err != nil {
		return Secret{}, fmt.Errorf("load authority secret: %w", err)
	}
	text, hasPrefix := bytes.CutPrefix(bytes.Trim(data, "\ufeff \t\r\n"), []byte(secretPrefix))
	decoded, err := hex.AppendDecode(nil, text)
	if !hasPrefix || err != nil || len(decoded) != len(Secret{}) {
		return Secret{}, fmt.Errorf("%w: path=%q does not hold %q followed by %d hexadecimal digits",
			codec.ErrMalformed, path, secretPrefix, 2*len(Secret{}))
	}
	return Secret(decoded), nil
}

func (s Secret) deriveSeed(purpose string) [32]byte {
	return codec.ComputeDigest("cohortnet/authority-key/1", purpose, s[:])
}

func (s Secret) deriveKey(purpose string) ed25519.PrivateKey {
	seed := s.deriveSeed(purpose)
	return ed25519.NewKeyFromSeed(seed[:])
}

// DeriveSigningKey returns the key that signs headers, tickets and batches.
func (s Secret) DeriveSigningKey() ed25519.PrivateKey { return s.deriveKey("signing") }

func (s Secret) deriveConsensusKey() ed25519.PrivateKey { return s.deriveKey("consensus") }

func (s Secret) deriveSigner() *ledger.Signer {
	return &ledger.Signer{SigningKey: s.DeriveSigningKey(), DecryptionKey: s.deriveSeed("decryption")}
}

// DescribeAuthority returns the public description of the authority that has s and addresses.
func (s Secret) DescribeAuthority(addresses Addresses) epoch.Authority {
	signer := s.deriveSigner()
	return epoch.Authority{
		Key:              record.GetPublicKey(signer.SigningKey),
		Address:          addresses.Peer,
		ConsensusKey:     record.GetPublicKey(s.deriveConsensusKey()),
		ConsensusAddress: addresses.Consensus,
		EncryptionKey:    signer.DecryptionKey.DeriveEncryptionKey(),
		Host:             addresses.PeerHost,
		ConsensusHost:    addresses.ConsensusHost,
	}
}
