package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/discovery/enrollment"
)

type inviteFlags struct {
	files        authorityFlags
	maxKeyCount  uint32
	lifetime     time.Duration
	cosignedText string
}

func newInviteCommand() *cobra.Command {
	var f inviteFlags
	command := &cobra.Command{
		Use:   "invite",
		Short: "Create or cosign an invitation, which exempts keys from the puzzle and the address caps",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return f.run(command) },
	}
	f.files.register(command)
	command.Flags().Uint32Var(&f.maxKeyCount, "key-count", 1, "number of keys that the invitation admits at a time")
	command.Flags().DurationVar(&f.lifetime, "lifetime", 90*24*time.Hour, "time after which the invitation admits and renews no key")
	command.Flags().StringVar(&f.cosignedText, "cosign", "", "another authority's `invitation` to sign")
	command.MarkFlagsMutuallyExclusive("cosign", "key-count")
	command.MarkFlagsMutuallyExclusive("cosign", "lifetime")
	return command
}

func (f *inviteFlags) run(command *cobra.Command) error {
	var config authority.Config
	if err := f.files.loadFiles(&config); err != nil {
		return err
	}
	if current, err := authority.LoadCurrentGenesis(config.Directory); err == nil && current.NetworkID() == config.Genesis.NetworkID() {
		config.Genesis = current // the file exists once the authority has run
	}
	authorities := config.Genesis.ListAuthorities(nil)
	invitation, err := f.buildInvitation(config.Genesis)
	if err != nil {
		return NewUsageError("%w", err)
	}
	invitation.AddSignature(config.Genesis.NetworkID(), config.Secret.DeriveSigningKey())
	grant := &invitation.Grant
	command.PrintErrf("Invitation %s admits %s until %s. It has %s and needs %d; other authorities add theirs with --cosign.\n",
		grant.Key, formatCount(int(grant.MaxKeyCount), "key"), formatTime(time.UnixMilli(grant.ExpiresAt)),
		formatCount(len(grant.Signatures), "signature"), authorities.WeakQuorumSize())
	_, err = fmt.Fprintln(command.OutOrStdout(), invitation.EncodeText())
	return err
}

func (f *inviteFlags) buildInvitation(genesis *epoch.Genesis) (*enrollment.Invitation, error) {
	if f.maxKeyCount == 0 || f.lifetime <= 0 {
		return nil, fmt.Errorf("key-count=%d and lifetime=%s must be positive", f.maxKeyCount, f.lifetime)
	}
	if f.cosignedText == "" {
		return enrollment.NewInvitation(f.maxKeyCount, time.Now().Add(f.lifetime).UnixMilli()), nil
	}
	invitation, err := enrollment.ParseInvitation(f.cosignedText)
	if err != nil {
		return nil, err
	}
	var anyKey record.PublicKey
	return invitation, enrollment.VerifyInvitation(genesis, invitation.BuildProof(anyKey), anyKey)
}
