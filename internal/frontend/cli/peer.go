package cli

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/storage"
)

func requireGenesisFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "genesis", "", "genesis `file` of the network (required)")
	cobra.CheckErr(command.MarkFlagRequired("genesis"))
}

func loadGenesis(path string) (*epoch.Genesis, error) {
	genesis, err := node.LoadGenesis(path)
	if err != nil {
		return nil, NewUsageError("%w", err)
	}
	return genesis, nil
}

// loadPeerConfig completes config with the genesis file and the default data directory.
func loadPeerConfig(command *cobra.Command, genesisPath string, config *node.Config) (err error) {
	if config.Genesis, err = loadGenesis(genesisPath); err != nil {
		return err
	}
	if err := record.CheckSpelling("network", config.Genesis.Name); err != nil {
		printWarning(command, "the genesis file's "+err.Error())
	}
	if config.Directory != "" || config.Mode == node.ModeSeek {
		return nil
	}
	userDirectory, err := os.UserConfigDir()
	if err != nil {
		return NewUsageError("--dir is required: %w", err)
	}
	config.Directory = filepath.Join(userDirectory, "cohortnet", config.Genesis.NetworkID().String()[:16])
	return nil
}

func startPeer(config node.Config) (*node.Peer, error) {
	started, err := node.New(config)
	switch {
	case errors.Is(err, storage.ErrLocked):
		err = fmt.Errorf("%w\nA node runs there. Reach it with --api URL, or select another --dir", err)
	case errors.Is(err, node.ErrInvalidConfig):
		err = classifySettingError(err)
	}
	return started, err
}

// classifySettingError makes err a usage error, after which systemd does not restart the program, unless
// it can end by itself: an address can be in use or not up yet, and a name server unreachable.
func classifySettingError(err error) error {
	_, isSocketError := errors.AsType[*os.SyscallError](err)
	if dnsErr, isDNSError := errors.AsType[*net.DNSError](err); isSocketError || isDNSError && !dnsErr.IsNotFound {
		return err
	}
	return NewUsageError("%w", err)
}
