package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os/user"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/frontend/httpapi"
	"example.com/cohortnet/internal/frontend/spelling"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/socketowner"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/tuning"
	"example.com/cohortnet/internal/storage"
)

const (
	// apiURLFile, in the data directory, tells scripts the port that --api-listen HOST:0 selected.
	apiURLFile        = "api.url"
	readinessInterval = 15 * time.Second
)

type nodeFlags struct {
	logFlags
	peer        node.Config
	server      httpapi.Config
	genesisPath string
	apiAddress  string
	tokenPath   string
	writerNames []string
	checksOnly  bool
}

func newNodeCommand() *cobra.Command {
	var f nodeFlags
	command := &cobra.Command{
		Use:   "node",
		Short: "Run a peer with its HTTP API and dashboard, until SIGINT or SIGTERM",
		Example: `  cohortnet node --genesis genesis.json --dir data --listen :7400
  cohortnet node --config /etc/cohortnet/node.toml`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.run(command) },
	}
	flags := command.Flags()
	requireGenesisFlag(command, &f.genesisPath)
	flags.StringVar(&f.peer.Directory, "dir", "", "data `directory` (default: one per user and network)")
	addChoiceFlag(command, (*string)(&f.peer.Mode), "mode", "whether the node holds seats, only advertises, or only looks up", "serve", "provide", "seek")
	flags.StringVar(&f.peer.ListenAddress, "listen", ":0", "UDP `host:port` for other peers")
	flags.TextVar(&f.peer.PublicAddress, "public-address", netip.AddrPort{}, "`ip:port` at which peers reach the node (default: as the authorities observe it)")
	flags.BoolVar(&f.peer.DisablePortMapping, "no-port-mapping", false, "do not ask the router for a port with NAT-PMP or UPnP")
	flags.StringArrayVar(&f.peer.RelayURLs, "relay", nil, "with --mode seek: `URL` of an untrusted node to use instead of UDP (repeatable)")
	flags.Var(newBootstrapValue(command, &f.peer.BootstrapAddresses, &f.peer.BootstrapNames), "bootstrap", "`host:port` of a peer to ask before the authorities (repeatable)")
	flags.StringVar(&f.peer.Invitation, "invitation", "", "admission invitation, if the network requires one")
	flags.IntVar(&f.peer.BandwidthBudget, "bandwidth-budget", 0, "limit on the UDP traffic that a serving node sends, in `bit/s`; if set, it also limits the advertised topics (default 5000000)")
	flags.IntVar(&f.peer.MaxFlowCount, "max-flow-count", 0, "limit on distinct peers contacted per minute, for home routers (default unbounded)")
	flags.Var(newListValue(&f.server.TopicNames, validateTopicName), "replicate", "keep a local replica of this `topic`, which samples without a round trip (repeatable)")
	flags.StringVar(&f.apiAddress, "api-listen", httpapi.DefaultAddress, "TCP `host:port` of the HTTP API; empty disables it")
	flags.StringVar(&f.tokenPath, "api-token-file", "", "`file` with the API's bearer token, required off loopback (default $"+tokenVariable+")")
	flags.StringArrayVar(&f.server.AllowedHosts, "api-allowed-host", nil, "DNS `name` under which the API is reached (repeatable)")
	flags.StringArrayVar(&f.writerNames, "api-writer", nil, "on Linux: name or ID of a local `user` who may write without a token, besides the node's own and root (repeatable)")
	flags.BoolVar(&f.server.EnableProfiling, "profiling", false, "serve /debug/pprof/ to loopback clients")
	flags.BoolVar(&f.checksOnly, "check", false, "check the settings and the data directory, print the settings and exit")
	f.register(command)
	return addConfigFlag(command)
}

func (f *nodeFlags) run(command *cobra.Command) error {
	err := f.completeConfig(command)
	if f.checksOnly {
		if err == nil {
			err = node.CheckConfig(f.peer)
		}
		if err != nil {
			return NewUsageError("%w", err)
		}
		return printSettings(command, f.peer.Genesis.NetworkID())
	}
	if err != nil {
		return err
	}
	node, err := startPeer(f.peer)
	if err != nil {
		return err
	}
	f.peer.Logger.Info("node started", "id", node.FormatID(), "mode", f.peer.Mode, "address", node.Address(), "directory", f.peer.Directory, "version", getVersion())
	err = errors.Join(f.serve(command.Context(), node), node.Shutdown(context.Background()))
	f.peer.Logger.Info("node stopped")
	return err
}

func (f *nodeFlags) completeConfig(command *cobra.Command) (err error) {
	if f.peer.Logger, err = f.newLogger(command); err != nil {
		return err
	}
	if f.server.Token, err = readToken(f.tokenPath); err != nil {
		return err
	}
	if len(f.writerNames) > 0 && !socketowner.IsSupported() {
		f.peer.Logger.Warn("api-writer has no effect, because this system does not reveal the user of a connection; see --api-token-file")
	}
	for _, name := range f.writerNames {
		userID, err := findUserID(name)
		if err != nil {
			return NewUsageError("api-writer=%q: %w", name, err)
		}
		f.server.WriterUserIDs = append(f.server.WriterUserIDs, userID)
	}
	if f.apiAddress != "" {
		address, err := net.ResolveTCPAddr("tcp", f.apiAddress)
		if err := cmp.Or(err, node.CheckListenAddress(f.apiAddress)); err != nil {
			return classifySettingError(fmt.Errorf("api-listen=%q: %w", f.apiAddress, err))
		}
		if err := f.server.Validate(address); err != nil {
			return NewUsageError("%w; see --api-token-file", err)
		}
		if err := f.server.CheckAllowedHosts(); err != nil && f.checksOnly {
			return NewUsageError("%w; see --api-allowed-host", err)
		} else if err != nil {
			f.peer.Logger.Warn("a value of api-allowed-host has no effect", "error", err)
		}
	}
	return loadPeerConfig(command, f.genesisPath, &f.peer)
}

// findUserID accepts an ID without an account, as containers use them.
func findUserID(name string) (int, error) {
	if userID, err := strconv.ParseUint(name, 10, 32); err == nil {
		return int(userID), nil
	}
	account, err := user.Lookup(name)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(account.Uid)
}

func validateTopicName(name string) (string, error) {
	_, err := record.NewTopicID(name)
	return name, err
}

// serve runs the services around node until ctx ends.
func (f *nodeFlags) serve(ctx context.Context, node *node.Peer) error {
	for _, name := range f.server.TopicNames {
		for _, warning := range spelling.ListWarnings(name) {
			f.peer.Logger.Warn("a replicated topic may be misspelled", "warning", warning)
		}
		topic, _ := record.NewTopicID(name) // the flag has validated it
		node.Seeker().Follow(topic)         // until node is closed
	}
	services, ctx := errgroup.WithContext(ctx)
	services.Go(func() error {
		monitorReadiness(ctx, node, f.peer.Logger)
		return nil
	})
	services.Go(func() error {
		tuning.TuneNodeRuntime(ctx)
		return nil
	})
	if f.apiAddress != "" {
		services.Go(func() error { return f.serveAPI(ctx, node) })
	}
	return services.Wait()
}

func (f *nodeFlags) serveAPI(ctx context.Context, node *node.Peer) error {
	listener, err := net.Listen("tcp", f.apiAddress)
	if err != nil {
		return fmt.Errorf("%w; select another address with --api-listen", err)
	}
	url := "http://" + listener.Addr().String()
	if address := listener.Addr().(*net.TCPAddr); address.IP.IsUnspecified() {
		url = fmt.Sprintf("http://localhost:%d", address.Port)
	}
	if f.peer.Directory != "" {
		if err := storage.WriteFile(storage.OS{}, filepath.Join(f.peer.Directory, apiURLFile), []byte(url+"\n")); err != nil {
			f.peer.Logger.Warn("cannot write the API URL", "error", err)
		}
	}
	f.peer.Logger.Info("serving the API and the dashboard", "url", url)
	f.server.Peer, f.server.Logger = node, f.peer.Logger
	return httpapi.Serve(ctx, listener, f.server)
}

// monitorReadiness logs when node becomes ready, and periodically why it is not. Its polling also
// keeps the header of a seek-only node current, which does no background work of its own.
func monitorReadiness(ctx context.Context, node *node.Peer, logger *slog.Logger) {
	for wasReady := false; ; {
		attempt, cancel := context.WithTimeout(ctx, readinessInterval)
		err := node.WaitReady(attempt)
		cancel()
		switch {
		case ctx.Err() != nil:
			return
		case err != nil:
			logger.Warn("node is not ready; run 'cohortnet doctor'", "error", err)
		case !wasReady:
			logger.Info("node is ready", "generation", node.Status().Generation)
		}
		if wasReady = err == nil; wasReady && request.Sleep(ctx, readinessInterval) != nil {
			return
		}
	}
}
