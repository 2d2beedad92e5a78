package main

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"runtime"
	"time"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/node/tuning"
	"example.com/cohortnet/internal/testing/process"
)

// authorityUsage describes one authority. Cores are CPU seconds per second.
type authorityUsage struct {
	JoinCores      float64 `json:"join_cores"`
	MeanCores      float64 `json:"mean_cores"`
	ReconnectCores float64 `json:"reconnect_cores"`
	// PeakCores is the highest value of any second of the churn. PeakMemoryMB covers the whole run.
	PeakCores    float64 `json:"peak_cores"`
	PeakMemoryMB int64   `json:"peak_memory_mb"`
	// RosterSize includes the peers whose absence timeout has not elapsed.
	RosterSize  int    `json:"roster_size"`
	MemberCount int    `json:"member_count"`
	Generation  uint64 `json:"generation"`
}

// startCPUMeter returns a function that reports the cores used since this call.
func startCPUMeter() (getCores func() float64) {
	startedAt, initial := time.Now(), tuning.MeasureCPUTime()
	return func() float64 {
		return math.Round(100*(tuning.MeasureCPUTime()-initial).Seconds()/time.Since(startedAt).Seconds()) / 100
	}
}

func runAuthority(ctx context.Context, t *task) (_ *measurement, err error) {
	runtime.GOMAXPROCS(t.CoreCount)
	secret, err := authority.LoadSecret(t.getPath(""))
	if err != nil {
		return nil, err
	}
	running, err := authority.Start(authority.Config{Genesis: t.Genesis, Secret: secret, Directory: t.getPath(""), Logger: slog.Default()})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, running.Close()) }()

	join, err := measureUsage(ctx, t.Start)
	if err != nil {
		return nil, err
	}
	usage, err := measureUsage(ctx, t.End)
	if err != nil {
		return nil, err
	}
	reconnect, err := measureUsage(ctx, t.ReconnectEnd)
	if err != nil {
		return nil, err
	}
	status := running.Status()
	usage.PeakMemoryMB = max(usage.PeakMemoryMB, join.PeakMemoryMB, reconnect.PeakMemoryMB)
	usage.ReconnectCores, usage.MemberCount = reconnect.MeanCores, status.MemberCount
	usage.JoinCores = join.MeanCores
	usage.RosterSize = status.RosterSize
	usage.Generation = status.Generation
	return &measurement{Authority: usage}, request.Sleep(ctx, drainTimeout)
}

// measureUsage observes the process until end.
func measureUsage(ctx context.Context, end time.Time) (*authorityUsage, error) {
	usage, getMeanCores := &authorityUsage{}, startCPUMeter()
	for getCores := startCPUMeter(); time.Now().Before(end) && request.Sleep(ctx, time.Second) == nil; getCores = startCPUMeter() {
		usage.PeakCores, usage.MeanCores = max(usage.PeakCores, getCores()), getMeanCores()
		usage.PeakMemoryMB = max(usage.PeakMemoryMB, process.MeasureMemory()/1e6)
	}
	return usage, ctx.Err()
}
