package node

import (
	"fmt"
	"net"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/discovery/enrollment"
	"example.com/cohortnet/internal/node/relay"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/storage"
)

// CheckConfig returns the error that New would for config and its data directory. It writes and sends
// nothing, and takes neither the directory's lock nor the port, so it works beside the running peer.
func CheckConfig(config Config) error {
	if err := config.validate(); err != nil {
		return err
	}
	config.applyDefaults()
	config.FS = storage.DiscardWrites(config.FS)
	if err := CheckListenAddress(config.ListenAddress); err != nil {
		return fmt.Errorf("%w: listenAddress=%q: %w", ErrInvalidConfig, config.ListenAddress, err)
	}
	if _, err := relay.NewHTTPNetwork(config.RelayURLs, nil, nil); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidConfig, err)
	}
	if config.Mode == ModeSeek {
		return nil
	}
	if err := config.loadKeys(); err != nil {
		return err
	}
	if err := config.checkInvitation(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidConfig, err)
	}
	return provider.CheckStore(provider.Config{Genesis: config.Genesis, FS: config.FS, Directory: config.getPath(registrationDirectory), Logger: config.Logger})
}

// CheckListenAddress returns an error unless hostPort has a valid port and a host of this machine.
func CheckListenAddress(hostPort string) error {
	address, err := net.ResolveUDPAddr("udp", hostPort)
	if err != nil {
		return err
	}
	address.Port = 0
	socket, err := net.ListenUDP("udp", address)
	if err != nil {
		return err
	}
	return socket.Close()
}

func (c *Config) checkInvitation() error {
	if c.Invitation == "" {
		return nil
	}
	invitation, err := enrollment.ParseInvitation(c.Invitation)
	if err != nil {
		return err
	}
	key := record.GetPublicKey(c.Keys.Identity)
	return enrollment.VerifyInvitation(c.Genesis, invitation.BuildProof(key), key)
}
