//go:build mutation

package mutation

import "example.com/cohortnet/internal/testing/checker"

// edit replaces the only occurrence of original in the file at path, relative to the module root.
type edit struct{ path, original, replacement string }

type mutant struct {
	name  string
	edits []edit
	// stimulus also applies to the control, which must tolerate it.
	stimulus []edit
	// overrides modify testdata/scenario.json so that the defect has an effect.
	overrides []string
	expected  checker.CheckName
}

const withTurnover = "topics.0.turnover_per_second=2"

func listMutants() []mutant {
	ignoreSnapshotAge := edit{"internal/node/read/seeker/result.go", "case age > epoch.MaxSnapshotAge:", "case age > 100*epoch.MaxSnapshotAge:"}
	return []mutant{{
		name: "seeker redraws after a timeout",
		edits: []edit{{"internal/node/read/seeker/sample.go", "l.fetchRecords(ctx, s.fetcher, missing, failures)", `
			attemptCtx, cancel := context.WithTimeout(ctx, 80_000_000) // 80 ms
			l.fetchRecords(attemptCtx, s.fetcher, missing, failures)
			cancel()
			if len(failures) > 0 && ctx.Err() == nil {
				l.query.Seed = sampling.NewSeed()
				clear(failures)
			}`}},
		overrides: []string{`liars={"fraction": 0.2, "phases": [{"behaviors": ["selective_abort"]}]}`, "rate_scale=4"},
		expected:  checker.CheckAttackerShare,
	}, {
		name: "member signs before fsync",
		edits: []edit{{"internal/node/write/member/handlers.go", "runner.log.save(runner.seat.GetDurableState())", `func() error {
			state := runner.seat.GetDurableState()
			time.AfterFunc(5*time.Second, func() { _ = runner.step(func(int64) error { return runner.log.save(state) }) })
			return nil
		}()`}},
		overrides: []string{withTurnover, `faults=[{"kind": "power_loss", "fraction": 1, "at": "10s", "duration": "1s"}]`},
		expected:  checker.CheckSupersededRecord,
	}, {
		name:  "stale snapshot is complete",
		edits: []edit{ignoreSnapshotAge},
		// The topic is unsplit, because a manifest has a second defense: its signers omit stale shards.
		overrides: []string{withTurnover, "parameters.split_threshold=200", `faults=[{"kind": "full_disk", "fraction": 1, "at": "5s", "duration": "20s"}]`},
		expected:  checker.CheckStaleSnapshot,
	}, {
		name: "stale snapshot is complete and reports a fresh time",
		edits: []edit{
			ignoreSnapshotAge,
			{"internal/node/read/seeker/result.go", "min(result.SnapshotTime, entry.Timestamp)", "now"},
			{"internal/node/read/fetch/pin.go", "if c.isReusable(previous) &&", "if previous != nil && time.Since(previous.pinnedAt) < 15*time.Second || c.isReusable(previous) &&"},
		},
		overrides: []string{withTurnover},
		expected:  checker.CheckMissingProvider,
	}, {
		name: "replay revives a withdrawn provider",
		edits: []edit{{"internal/format/snapshot/entry.go", "issuedAt := e.Record.IssuedAt()", `issuedAt := e.Record.IssuedAt()
			if e.Record.IsWithdrawal() {
				return merkle.Interval{From: issuedAt - MaxIssueLead, Until: issuedAt + 6_000}
			}`}},
		// Every submission is replayed every 10 s, as anyone who saw it could do.
		stimulus: []edit{{"internal/node/write/member/handlers.go", "entry, err := request.Registration.Parse()", `
			time.AfterFunc(10*time.Second, func() {
				replay := wire.SubmitRequest{Generation: s.config.Resolver.GetLatestGeneration(), Registration: request.Registration}
				s.startTask(func() { _, _ = s.handleSubmit(s.ctx, netip.AddrPort{}, &replay) })
			})
			entry, err := request.Registration.Parse()`}},
		overrides: []string{withTurnover},
		expected:  checker.CheckSupersededRecord,
	}}
}
