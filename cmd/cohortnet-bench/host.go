package main

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/testing/runner"
)

type hostFlags struct {
	runFlags
	config       runner.Config
	hostNames    string
	hostIndex    int
	startSeconds int64
}

func newHostCommand() *cobra.Command {
	var flags hostFlags
	command := &cobra.Command{
		Use:   "host SCENARIO.json --hosts A,B,C --index N --start UNIX_SECONDS --output DIRECTORY",
		Short: "Run one host's slice of a scenario",
		Long: `Run one host's slice of a scenario. All hosts need the same arguments, except for --index and the
directories. After a crash, the same command continues the run on the existing data.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error { return flags.runHost(command, arguments[0]) },
	}
	flags.registerFlags(command)
	addRequiredFlag(command, &flags.hostNames, "hosts", "comma-separated names or IPv4 addresses of all hosts")
	set := command.Flags()
	set.IntVar(&flags.hostIndex, "index", 0, "index of this host in --hosts, from 0")
	set.Int64Var(&flags.startSeconds, "start", 0, "time at which the first peer joins, in Unix seconds")
	set.Uint16Var(&flags.config.FirstPort, "first-port", 4000, "lowest port to use on each host")
	set.Uint16Var(&flags.config.LastPort, "last-port", 16_000, "highest port to use on each host")
	set.DurationVar(&flags.config.ClockError, "clock-error", 200*time.Millisecond, "bound on the difference between the hosts' clocks")
	cobra.CheckErr(cmp.Or(command.MarkFlagRequired("index"), command.MarkFlagRequired("start")))
	return command
}

func (f *hostFlags) runHost(command *cobra.Command, scenarioPath string) (err error) {
	if err := f.loadScenario(scenarioPath); err != nil {
		return err
	}
	for name := range strings.SplitSeq(f.hostNames, ",") {
		f.config.HostNames = append(f.config.HostNames, strings.TrimSpace(name))
	}
	if f.config.Hosts, err = resolveHosts(command.Context(), f.config.HostNames); err != nil {
		return err
	}
	f.config.Options, f.config.StartTime = f.options, time.Unix(f.startSeconds, 0)
	// Runs with different start times are different networks, which cannot share data.
	f.config.DataDirectory = filepath.Join(cmp.Or(f.options.DataDirectory, f.options.OutputDirectory), fmt.Sprint("data-", f.startSeconds))
	return runner.RunHost(command.Context(), f.config, f.hostIndex, newProgressLogger(command))
}

func resolveHosts(ctx context.Context, names []string) ([]netip.Addr, error) {
	var hosts []netip.Addr
	for _, name := range names {
		addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", name)
		if err != nil {
			return nil, fmt.Errorf("resolve host: name=%q: %w", name, err)
		}
		// Many systems also map their own name to a loopback address, which other hosts do not see.
		address := addresses[max(0, slices.IndexFunc(addresses, func(address netip.Addr) bool { return !address.IsLoopback() }))].Unmap()
		if slices.Contains(hosts, address) || len(hosts) > 0 && address.IsLoopback() != hosts[0].IsLoopback() {
			return nil, fmt.Errorf("resolve host: name=%q, address=%s, expected distinct addresses of which all or none are loopback", name, address)
		}
		hosts = append(hosts, address)
	}
	return hosts, nil
}
