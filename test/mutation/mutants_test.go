//go:build mutation

package mutation

import (
	"example.com/cohortnet/internal/testing/checker"
	"example.com/cohortnet/internal/testing/overlay"
)

type mutant struct {
	name  string
	edits []overlay.Edit
	// stimulus also applies to the control, which must tolerate it.
	stimulus []overlay.Edit
	// overrides modify testdata/scenario.json so that the defect has an effect.
	overrides []string
	expected  checker.CheckName
}

const (
	seekerPath   = "internal/node/read/seeker"
	memberPath   = "internal/node/write/member"
	withTurnover = "topics.0.turnover_per_second=2"
)

func listMutants() []mutant {
	ignoreSnapshotAge := overlay.ReplaceText(seekerPath, "case age > epoch.MaxSnapshotAge:", "case age > 100*epoch.MaxSnapshotAge:")
	// A strict lookup checks the age a second time, before it verifies an offer.
	verifyStaleOffer := overlay.ReplaceText("internal/node/read/fetch", "if pin.IsComplete(c.Now() - time.Since(calledAt).Milliseconds()) {", "if _ = calledAt; true {")
	return []mutant{{
		name: "seeker redraws after a timeout",
		// A call has timed out once a hedge has answered. On a busy CPU, a fixed timeout would also discard honest answers.
		edits: []overlay.Edit{
			overlay.ReplaceText("internal/network/request", "if e.handleOutcome(ctx, result) {", `if e.handleOutcome(ctx, result) {
				if hasTimedOut, ok := ctx.Value("hasTimedOut").(*bool); ok && len(e.pending) > 0 {
					*hasTimedOut = !e.pending[0].dueAt.After(result.attempt.startedAt)
				}`),
			overlay.ReplaceText(seekerPath, "l.fetchRecords(ctx, s, missing, failures)", `
				var hasTimedOut bool
				l.fetchRecords(context.WithValue(ctx, "hasTimedOut", &hasTimedOut), s, missing, failures)
				if hasTimedOut {
					l.query.Seed = sampling.NewSeed()
					l.sampler = sampling.NewSampler(l.query, l.pinned.Pin.ListShardCounts())
				}`),
		},
		// Seekers select servers at random. Otherwise they soon avoid the liars, and few samples are redrawn.
		stimulus:  []overlay.Edit{overlay.PrependStatements("internal/network/request", "costModel.computeCost", "if m.length > 0 { return import0.N(time.Second) }", "math/rand/v2")},
		overrides: []string{`liars={"fraction": 0.2, "phases": [{"behaviors": ["selective_abort"]}]}`, "streams.0.rate.0.per_second=600", "parameters.split_threshold=2048"},
		expected:  checker.CheckAttackerShare,
	}, {
		name:  "stale snapshot is complete",
		edits: []overlay.Edit{ignoreSnapshotAge, verifyStaleOffer},
		overrides: []string{
			"parameters.split_threshold=2048",
			// The cohort stalls for 15 s after all registrations are saved, and its other members keep answering.
			`faults=[{"kind": "kill", "target": "members", "topic": "transcode-av1", "fraction": 0.4, "at": "10s", "duration": "15s"}]`,
		},
		expected: checker.CheckStaleSnapshot,
	}, {
		name: "stale snapshot is complete and reports a fresh time",
		edits: []overlay.Edit{
			ignoreSnapshotAge,
			verifyStaleOffer,
			overlay.ReplaceText(seekerPath, "min(result.SnapshotTime, entry.Timestamp)", "now"),
			overlay.PrependStatements(cohortPath+"seat", "View.GetIndexProof", `
				if v.ownsLeaf(shard) && len(v.certified) > 0 { return v.certified[0].version.State.Prove(v.certified[0].Certificate, shard) }`),
		},
		overrides: []string{withTurnover, "parameters.split_threshold=2048"},
		expected:  checker.CheckMissingProvider,
	}, {
		name: "member signs before fsync",
		edits: []overlay.Edit{overlay.PrependStatements(memberPath, "driver.performWrite", `
			d.applyInput(func(now int64) { d.host.CompleteWrite(now, write, nil) })
			import0.AfterFunc(5*import0.Second, func() { d.applyInput(func(int64) { _ = write.Run() }) })
			return`, "time")},
		// Most providers keep running, so that they do not repeat their lost writes.
		overrides: []string{withTurnover, "parameters.split_threshold=2048", `faults=[{"kind": "power_loss", "target": "members", "topic": "transcode-av1", "fraction": 1, "at": "10s", "duration": "1s"}]`},
		expected:  checker.CheckMissingProvider,
	}, {
		name:  "replay revives a withdrawn provider",
		edits: []overlay.Edit{overlay.PrependStatements(snapshotPath, "Entry.getDeletionTime", "if e.Record.IsWithdrawal() { return e.Record.IssuedAt() + 6_000 }")},
		// Every submission is replayed every 10 s, as anyone who saw it could do.
		stimulus: []overlay.Edit{overlay.PrependStatements(memberPath, "Service.handleSubmit", `
			import0.AfterFunc(10*import0.Second, func() { _, _ = s.handleSubmit(s.driver.Load().ctx, from, request) })`, "time")},
		overrides: []string{withTurnover, "parameters.split_threshold=2048"},
		expected:  checker.CheckSupersededRecord,
	}, {
		name:  "censorship is not flagged",
		edits: []overlay.Edit{overlay.PrependStatements(cohortPath+"mempool", "Pool.IsIncomplete", "return false")},
		// No coordinator proposes the records of an eighth of the providers.
		stimulus:  []overlay.Edit{overlay.PrependStatements(cohortPath+"mempool", "Pool.isSelectable", "if w.Record.Provider()[0] < 32 { return false }")},
		overrides: []string{"timing.duration=60s", "parameters.split_threshold=2048"},
		expected:  checker.CheckExcludedProvider,
	}}
}
