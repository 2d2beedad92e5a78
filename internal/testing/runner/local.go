package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/testing/history"
	"example.com/cohortnet/internal/testing/process"
	"example.com/cohortnet/internal/testing/scenario"
)

const (
	// The ports of a local run lie below the ephemeral range, which it would otherwise exhaust.
	firstLocalPort = 10_000
	lastLocalPort  = 32_767
	// maxLocalHostCount is the number of addresses in a /24 subnet.
	maxLocalHostCount = 254
	// startupDelay lets the workers start before the first peer is due.
	startupDelay = time.Second
)

// RunLocally runs the whole scenario on this machine and returns the path of its merged history.
// The path is also set if an error occurred after the history was complete.
// It replaces the results of an earlier run in the output directory. The peers' data is in a
// temporary subdirectory of the data directory, which defaults to the output directory.
func RunLocally(ctx context.Context, options Options, logger *slog.Logger) (historyPath string, err error) {
	config := &Config{Options: options, FirstPort: firstLocalPort, LastPort: lastLocalPort}
	config.PeerProcessCount = cmp.Or(options.PeerProcessCount, choosePeerProcessCount(options.Scenario))
	config.SeekerProcessCount = cmp.Or(options.SeekerProcessCount, chooseSeekerProcessCount(options.Scenario))
	if config.DataDirectory, err = prepareDirectories(options); err != nil {
		return "", fmt.Errorf("prepare directories: %w", err)
	}
	defer func() { err = errors.Join(err, os.RemoveAll(config.DataDirectory)) }()

	var reservation io.Closer
	if config.Hosts, reservation, err = reserveLoopbackHosts(max(config.PeerProcessCount, config.SeekerProcessCount)); err != nil {
		return "", err
	}
	defer func() { _ = reservation.Close() }()
	hostIndexes := make([]int, len(config.Hosts))
	for index := range hostIndexes {
		hostIndexes[index] = index
	}
	config.StartTime = time.Now().Add(startupDelay).Truncate(time.Millisecond)
	runErr := superviseHosts(ctx, config, hostIndexes, logger)
	if runErr != nil && !errors.Is(runErr, process.ErrShutdownTimeout) {
		return "", runErr
	}
	logger.Info("merging histories and deleting data", "data_directory", config.DataDirectory)
	historyPath, err = mergeHistories(config.OutputDirectory)
	return historyPath, errors.Join(runErr, err, sumLiarCounts(config))
}

// choosePeerProcessCount leaves room for process faults, and stays far below the limit on open files.
func choosePeerProcessCount(s *scenario.Scenario) int {
	const minProcessCount, maxPeersPerProcess = 8, 1250
	return countProcessGroups(s) * max(minProcessCount, divideRoundingUp(s.PeerCount+s.UnreachablePeerCount, maxPeersPerProcess))
}

func chooseSeekerProcessCount(s *scenario.Scenario) int {
	const ratePerProcess, maxSeekersPerProcess = 300, 4000
	rate, seekerCount := 0.0, 0
	for index := range s.Streams {
		rate += s.GetPeakRate(&s.Streams[index])
		seekerCount += s.CountReturningSeekers(&s.Streams[index])
	}
	return max(min(1+int(rate/ratePerProcess), runtime.GOMAXPROCS(0)), divideRoundingUp(seekerCount, maxSeekersPerProcess))
}

func prepareDirectories(options Options) (dataDirectory string, err error) {
	parent := cmp.Or(options.DataDirectory, options.OutputDirectory)
	if err := errors.Join(os.MkdirAll(options.OutputDirectory, 0o750), os.MkdirAll(parent, 0o750)); err != nil {
		return "", err
	}
	for directory, suffix := range map[string]string{historyDirectory: history.FileSuffix, logDirectory: ".log", profileDirectory: ".pprof"} {
		for _, role := range []Role{RoleAuthority, RolePeer, RoleSeeker, roleSupervisor} {
			paths, _ := fs.Glob(os.DirFS(options.OutputDirectory), fmt.Sprintf("%s/%s-[0-9]*%s", directory, role, suffix))
			for _, path := range paths {
				if err := os.Remove(filepath.Join(options.OutputDirectory, path)); err != nil {
					return "", err
				}
			}
		}
	}
	return os.MkdirTemp(parent, "data-")
}

// reserveLoopbackHosts returns up to count addresses of a random subnet of 127.0.0.0/8, so that
// concurrent runs share no port. The subnet is reserved until reservation is closed. On systems
// that route only 127.0.0.1, it returns that address.
func reserveLoopbackHosts(count int) (hosts []netip.Addr, reservation io.Closer, err error) {
	const attemptCount, reservationPort = 8, firstLocalPort - 1
	for range attemptCount {
		address := netip.AddrFrom4([4]byte{127, byte(1 + rand.IntN(254)), byte(rand.IntN(256)), 1})
		reservation, err = transport.ListenUDP(netip.AddrPortFrom(address, reservationPort))
		if errors.Is(err, syscall.EADDRNOTAVAIL) {
			address, count = netip.AddrFrom4([4]byte{127, 0, 0, 1}), 1
			reservation, err = transport.ListenUDP(netip.AddrPortFrom(address, reservationPort))
		}
		if err == nil {
			for ; len(hosts) < min(count, maxLocalHostCount); address = address.Next() {
				hosts = append(hosts, address)
			}
			return hosts, reservation, nil
		}
	}
	return nil, nil, fmt.Errorf("reserve loopback addresses: %w", err)
}

// mergeHistories replaces the histories of the processes with history.jsonl.
func mergeHistories(outputDirectory string) (string, error) {
	directory, mergedPath := filepath.Join(outputDirectory, historyDirectory), filepath.Join(outputDirectory, "history.jsonl")
	paths, err := history.FindFiles(directory, history.FileSuffix)
	if err != nil {
		return "", err
	}
	if err := history.MergeFiles(mergedPath, paths); err != nil {
		return "", err
	}
	for _, path := range append(paths, directory) {
		_ = os.Remove(path) // The directory remains if it holds other files.
	}
	return mergedPath, nil
}
