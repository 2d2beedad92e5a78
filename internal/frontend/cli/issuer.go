package cli

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/storage"
)

func newIssuerCommand() *cobra.Command {
	return newParentCommand("issuer", "Endorse providers, so that seekers can sample only endorsed ones",
		newIssuerKeyCommand("create KEY_FILE", "Create an issuer key and print its ID", createIssuerKey),
		newIssuerKeyCommand("id KEY_FILE", "Print the ID of an issuer key, the value of --issuer", readIssuerKey),
		newEndorseCommand())
}

func newIssuerKeyCommand(usage, summary string, obtainKey func(path string) (ed25519.PrivateKey, error)) *cobra.Command {
	return &cobra.Command{
		Use:   usage,
		Short: summary,
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			key, err := obtainKey(arguments[0])
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), record.GetPublicKey(key))
			}
			return err
		},
	}
}

func newEndorseCommand() *cobra.Command {
	var genesisPath, keyPath, operator string
	var lifetime time.Duration
	command := &cobra.Command{
		Use:   "endorse PROVIDER_ID",
		Short: "Print an endorsement, which the provider passes to 'cohortnet advertise --endorsement'",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if lifetime <= 0 {
				return NewUsageError("--valid-for=%s, expected a positive duration", lifetime)
			}
			provider, providerErr := record.ParsePublicKey(arguments[0])
			genesis, genesisErr := loadGenesis(genesisPath)
			key, keyErr := readIssuerKey(keyPath)
			if err := errors.Join(providerErr, genesisErr, keyErr); err != nil {
				return NewUsageError("%w", err)
			}
			endorsement := record.Endorse(key, genesis.NetworkID(), provider, time.Now().Add(lifetime).UnixMilli())
			if command.Flags().Changed("operator") {
				var err error
				endorsement, err = record.EndorseOperator(key, genesis.NetworkID(), provider, endorsement.ExpiresAt, operator)
				if err = cmp.Or(err, record.CheckSpelling("operator", operator)); err != nil {
					return NewUsageError("--operator: %w", err)
				}
			}
			text, err := endorsement.MarshalText()
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), string(text))
			}
			return err
		},
	}
	requireGenesisFlag(command, &genesisPath)
	command.Flags().StringVar(&keyPath, "key", "", "issuer key `file` (required)")
	command.Flags().DurationVar(&lifetime, "valid-for", 30*24*time.Hour, "lifetime of the endorsement, which cannot be revoked earlier")
	command.Flags().StringVar(&operator, "operator", "", "`name` of whoever runs the provider, up to 32 bytes; needs protocol version 4")
	cobra.CheckErr(command.MarkFlagRequired("key"))
	return command
}

func createIssuerKey(path string) (ed25519.PrivateKey, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return key, createFile(path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}), 0o600)
}

func readIssuerKey(path string) (ed25519.PrivateKey, error) {
	data, err := storage.ReadLimitedFile(path, maxSettingsSize)
	if err != nil {
		return nil, err
	}
	if block, _ := pem.Decode(bytes.TrimPrefix(data, []byte("\ufeff"))); block != nil {
		parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, ok := parsed.(ed25519.PrivateKey); err == nil && ok {
			return key, nil
		}
	}
	return nil, fmt.Errorf("key file %s is not an Ed25519 private key in PKCS #8 PEM format", path)
}

func parseEndorsement(text string) (endorsement record.Endorsement, err error) {
	err = endorsement.UnmarshalText([]byte(text))
	return endorsement, err
}
