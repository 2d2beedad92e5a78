//go:build mutation

package mutation

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"example.com/cohortnet/internal/testing/overlay"
)

const (
	cohortPath   = "internal/protocol/cohort/"
	snapshotPath = "internal/format/snapshot"
)

// rule is one safety rule of the cohort protocol, with the edit that removes it.
type rule struct {
	name string
	edit overlay.Edit
	// plan overrides fields of simulation.Plan. The simulation must report a violation under it, on a
	// seed that the unmodified code passes. If plan is empty, a test of the edited package must fail.
	plan string
}

// Plans that make a rule matter in most seeds.
const (
	noFaults   = `"FaultCount": 0`
	handovers  = `"EpochDuration": 30000, "HeaderLifetime": 600000, "Duration": 110000`
	censorship = `"FaultCount": 1, "FaultKinds": ["censorship"], "Duration": 130000`
	overload   = `"FaultCount": 4, "FaultKinds": ["overload"]`
	rollbacks  = `"FaultCount": 12, "FaultKinds": ["rollback"], "CohortSize": 7, "PeerCount": 7, "LiarCount": 1`
	colluding  = `"Vote": "blind", "Status": "empty", "SignsAsWitness": true, "AcknowledgesWrites": true`
	splitBrain = handovers + `, "FaultCount": 1, "FaultKinds": ["isolated quorum"], "CohortSize": 10, "PeerCount": 30, "LiarCount": 3, "Strategy": {` + colluding + `}`
	lostCohort = handovers + `, "FaultCount": 2, "FaultKinds": ["crash", "isolated quorum"], "CohortSize": 4, "PeerCount": 12, "LiarCount": 1`
)

// attackWith returns the fields of a plan whose liars run one tactic in every slot, with the given further fields.
func attackWith(fields ...string) string {
	var tactics []string
	for _, tacticFields := range fields {
		tactics = append(tactics, `{"Trigger": "slot", "Delay": 0, "Action": "request", "Recipients": "everybody", "Content": "", "SlotOffset": 0, "Age": 0,
			"IgnoresHandover": false, "IsIncomplete": false, "CertificateRecipients": "everybody", "CertificateDelay": 0, `+tacticFields+`}`)
	}
	return `, "Strategy": {` + colluding + `, "Tactics": [` + strings.Join(tactics, ",") + `]}`
}

func listRules() []rule {
	override := func(packageName, function, statements string) overlay.Edit {
		return overlay.PrependStatements(cohortPath+packageName, function, statements)
	}
	equivocation := attackWith(`"Content": "record", "CertificateRecipients": ""`, `"Content": "conflicting", "Age": 1, "Delay": 700, "CertificateRecipients": ""`)
	return []rule{
		{"a vote covers the lock", override("seat", "voter.coversLock", "return true"), noFaults + attackWith(`"Age": 4000`)},
		{"a seal covers the final lock", override("lane", "Timeline.GetLatest", "return t.floor"), noFaults + "," + handovers + attackWith(`"Age": 1500`)},
		{"no vote precedes its timestamp", override("seat", "voter.hasWindowStarted", "return true"), noFaults + attackWith(`"SlotOffset": 1`)},
		{"no vote follows its window", override("seat", "voter.hasWindowEnded", "return false"), noFaults + attackWith(`"SlotOffset": -4, "Age": 4000`)},
		{"one batch per sequence", override("lane", "Store.MayVote", "return true"), noFaults + equivocation},
		{"records are verified", override("seat", "validator.checkRecords", "return nil"), noFaults + attackWith(`"Content": "forged"`)},
		{"votes wait for fsync", override("seat", "environment.sendAfterSync", "e.send(envelope, seats...); return"), `"FaultCount": 8, "FaultKinds": ["slow disk", "full disk"]`},

		{"a restarted seat catches up", override("seat", "environment.mayHaveVotedBefore", "return false"), rollbacks + attackWith(`"Age": 12000`)},
		{"it waits before it asks", override("seat", "recovery.getQueryTime", "return r.ProcessStartedAt"), rollbacks},
		{"it adopts a lock", override("seat", "recovery.adoptLock", "return"), rollbacks + attackWith(`"Age": 12000`)},
		{"it adopts the last votes", override("seat", "recovery.adoptVotes", "return nil"), rollbacks + attackWith(`"Content": "conflicting", "Age": 1, "CertificateRecipients": ""`)},
		{"it adopts the seal order", override("seat", "recovery.lacksSealingHeader", "return false"), ""},

		{"a sealed seat signs only seals", override("seat", "lifetime.isUnsealed", "return true"), noFaults + "," + handovers + attackWith(`"IgnoresHandover": true, "Content": "record"`)},
		{"a late seal is no snapshot", override("seat", "lifetime.isLateSeal", "return false"), noFaults + "," + handovers + attackWith(`"Age": 0`)},
		{"no receipts during a handover", override("seat", "lifetime.isInHandover", "return false"), noFaults + "," + handovers + attackWith(`"Age": 0`)},
		{"a gap is incomplete", overlay.PrependStatements(snapshotPath, "Certificate.IsComplete", "return c.Incomplete == nil"), noFaults + "," + handovers + attackWith(`"Age": 0`)},
		{"imported certificates are verified", override("seat", "validator.checkCertificate", "return nil"), noFaults + "," + handovers + attackWith(`"Content": "forged-seal"`)},
		{"gaps are inherited", override("handover", "Ancestry.selectRelevantGaps", "return nil, nil"), lostCohort},
		{"a gap outlasts its leases", override("handover", "Ancestry.getGapEnd", "return gap.FencedAt"), lostCohort + `, "HeaderLifetime": 60000, "MaxLease": 60000`},
		{"seats retire after the import", override("seat", "retirement.isConfirmed", "return true"), lostCohort},

		{"no receipts before the fence", override("seat", "hasUnfencedGap", "return false"), splitBrain},
		{"imported fences are verified", override("fence", "Agent.VerifyFence", "return 0, nil"), ""},
		{"a term needs extensions", override("fence", "Agent.IsExtended", "return true"), ""},
		{"extensions intersect fences", override("fence", "computeExtensionSize", "return seatCount - faultLimit"), ""},
		{"no extension follows a fence", override("fence", "witness.mayExtend", "return true"), ""},
		{"no fence precedes an extension", override("fence", "witness.getHighestExtension", "return 0"), ""},
		{"a fence is synced", override("fence", "witness.recordPromise", "return nil"), ""},

		{"whole shard reports are verified", override("manifest", "reportPool.verifyReports", "return nil"), ""},
		{"aggregated shard reports are verified", override("manifest", "reportPool.verifyAggregate", "return nil"), noFaults + `, "SplitThreshold": 4, "TopicCount": 1` + attackWith(`"Action": "manifest", "Content": "forged"`)},
		{"an overdue write is flagged", override("mempool", "Pool.IsIncomplete", "return false"), censorship},
		{"providers escalate", overlay.PrependStatements("internal/protocol/registration", "Registration.escalateWrite", "return"), censorship},
		{"a stall is flagged", override("mempool", "Pool.hasStalled", "return false"), ""},
		{"a shed write is flagged", override("mempool", "Pool.ObserveShedWrite", "return"), overload},
		{"refusals are flagged", override("mempool", "Pool.updateStall", "p.lastStall = p.findStall(timestamp); return"), ""},
		{"a late import is flagged", override("mempool", "Pool.ObserveGap", "return"), ""},
		{"a seal's flag is inherited", override("mempool", "Pool.InheritIncomplete", "return"), ""},
		{"overdue writes are inherited", override("handover", "Inheritance.hasCompleteSeal", "return true"), handovers + "," + censorship},
	}
}

func TestRemovingAnyRuleFailsCheck(t *testing.T) {
	t.Parallel()
	controlPath := buildSimulation(t)
	for _, r := range listRules() {
		t.Run(r.name, func(t *testing.T) {
			t.Parallel()
			if r.plan == "" {
				expectTestFailure(t, r)
			} else {
				expectViolation(t, r, controlPath)
			}
		})
	}
}

func expectTestFailure(t *testing.T, r rule) {
	arguments := []string{"test", "-vet=off", "-failfast", "-overlay", writeOverlay(t, []overlay.Edit{r.edit}), r.edit.Package()}
	output, _ := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput() // the exit code cannot tell a failed test from a failed build
	failure := regexp.MustCompile(`--- FAIL: \S+`).Find(output)
	if failure == nil {
		t.Fatalf("expected a failed test, output:\n%s", output)
	}
	t.Logf("detected by %s", failure[len("--- FAIL: "):])
}

func expectViolation(t *testing.T, r rule, controlPath string) {
	const seedCount = "150"
	output, _ := runSimulation(t, buildSimulation(t, r.edit), r.plan, "1", seedCount)
	violation := regexp.MustCompile(`seed=(\d+): ([a-z ]+)`).FindStringSubmatch(output)
	if violation == nil || violation[2] == "panic" {
		t.Fatalf("expected a violation, output:\n%s", output)
	}
	t.Logf("detected by %s", violation[0])
	if _, err := runSimulation(t, controlPath, r.plan, violation[1], "1"); err != nil {
		t.Errorf("the unmodified code also fails seed=%s: %v", violation[1], err)
	}
}

// buildSimulation returns the path of the simulation's test binary, compiled with edits.
func buildSimulation(t *testing.T, edits ...overlay.Edit) string {
	return runBuild(t, append(overlay.ListSweepEdits(), edits...), "../../internal/testing/simulation", "test", "-c", "-vet=off")
}

// runSimulation stops at the first violation. It uses one core, so the same seed ends every run.
func runSimulation(t *testing.T, binaryPath, plan, firstSeed, seedCount string) (output string, _ error) {
	plan = `{"FloodKeyCount": 0, "DestroysPeers": false, "AwaitsRetirement": false, ` + plan + `}`
	command := exec.CommandContext(t.Context(), binaryPath, "-test.run=TestSeeds", "-test.cpu=1", "-max-violations=1", "-seed", firstSeed, "-seeds", seedCount, "-plan", plan)
	combined, err := command.CombinedOutput()
	return string(combined), err
}
