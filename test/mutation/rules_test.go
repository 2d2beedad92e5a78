//go:build mutation

package mutation

import (
	"bytes"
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

func overrideFunction(packageName, function, statements string) overlay.Edit {
	return overlay.PrependStatements(cohortPath+packageName, function, statements)
}

func listRules() []rule {
	equivocation := attackWith(`"Content": "record", "CertificateRecipients": ""`, `"Content": "conflicting", "Age": 1, "Delay": 700, "CertificateRecipients": ""`)
	return []rule{
		{"a vote covers the lock", overrideFunction("seat", "voter.coversLock", "return true"), noFaults + attackWith(`"Age": 4000`)},
		{"a seal covers the final lock", overrideFunction("lane", "Timeline.GetLatest", "return t.floor"), noFaults + "," + handovers + attackWith(`"Age": 1500`)},
		{"no vote precedes its timestamp", overrideFunction("seat", "voter.hasWindowStarted", "return true"), noFaults + attackWith(`"SlotOffset": 1`)},
		{"no vote follows its window", overrideFunction("seat", "voter.hasWindowEnded", "return false"), noFaults + attackWith(`"SlotOffset": -4, "Age": 4000`)},
		{"one batch per sequence", overrideFunction("lane", "Store.MayVote", "return true"), noFaults + equivocation},
		{"records are verified", overrideFunction("seat", "validator.checkRecords", "return nil"), noFaults + attackWith(`"Content": "forged"`)},
		{"votes wait for fsync", overrideFunction("seat", "outbox.sendAfterSync", "o.send(envelope, seats...); return"), `"FaultCount": 8, "FaultKinds": ["slow disk", "full disk"]`},

		{"a restarted seat catches up", overrideFunction("seat", "membership.mayHaveVotedBefore", "return false"), rollbacks + attackWith(`"Age": 12000`)},
		{"it waits before it asks", overrideFunction("seat", "recovery.getQueryTime", "return r.ProcessStartedAt"), rollbacks},
		{"it adopts a lock", overrideFunction("seat", "recovery.adoptLock", "return"), rollbacks + attackWith(`"Age": 12000`)},
		{"it adopts the last votes", overrideFunction("seat", "recovery.adoptVotes", "return nil"), rollbacks + attackWith(`"Content": "conflicting", "Age": 1, "CertificateRecipients": ""`)},
		{"it adopts the seal order", overrideFunction("seat", "recovery.lacksSealingHeader", "return false"), ""},

		{"a sealed seat signs only seals", overrideFunction("seat", "lifetime.isUnsealed", "return true"), noFaults + "," + handovers + attackWith(`"IgnoresHandover": true, "Content": "record"`)},
		{"a late seal is no snapshot", overrideFunction("seat", "lifetime.isLateSeal", "return false"), noFaults + "," + handovers + attackWith(`"Age": 0`)},
		{"no receipts during a handover", overrideFunction("seat", "lifetime.isInHandover", "return false"), noFaults + "," + handovers + attackWith(`"Age": 0`)},
		{"a gap is incomplete", overlay.PrependStatements(snapshotPath, "Certificate.IsComplete", "return c.Incomplete == nil"), noFaults + "," + handovers + attackWith(`"Age": 0`)},
		{"imported certificates are verified", overrideFunction("seat", "validator.checkCertificate", "return nil"), noFaults + "," + handovers + attackWith(`"Content": "forged-seal"`)},
		{"gaps are inherited", overrideFunction("handover", "Ancestry.selectRelevantGaps", "return nil, nil"), lostCohort},
		{"a gap outlasts its leases", overrideFunction("handover", "Ancestry.getGapEnd", "return gap.FencedAt"), lostCohort + `, "HeaderLifetime": 60000, "MaxLease": 60000`},
		{"seats retire after the import", overrideFunction("seat", "retirement.isConfirmed", "return true"), lostCohort},

		{"no receipts before the fence", overrideFunction("seat", "hasUnfencedGap", "return false"), splitBrain},
		{"imported fences are verified", overrideFunction("fence", "Agent.VerifyFence", "return 0, nil"), ""},
		{"a term needs extensions", overrideFunction("fence", "Agent.IsExtended", "return true"), ""},
		{"extensions intersect fences", overrideFunction("fence", "computeExtensionSize", "return seatCount - faultLimit"), ""},
		{"no extension follows a fence", overrideFunction("fence", "witness.mayExtend", "return true"), ""},
		{"no fence precedes an extension", overrideFunction("fence", "witness.getHighestExtension", "return 0"), ""},
		{"a fence is synced", overrideFunction("fence", "witness.recordPromise", "return nil"), ""},

		{"shard reports are verified", overrideFunction("manifest", "reportPool.verifyReports", "return nil"), noFaults + `, "SplitThreshold": 4, "TopicCount": 1` + attackWith(`"Action": "manifest", "Content": "forged"`)},
		{"an overdue write is flagged", overrideFunction("overdue", "Tracker.IsIncomplete", "return false"), censorship},
		{"providers escalate", overlay.PrependStatements("internal/protocol/registration", "Registration.escalateWrite", "return"), censorship},
		{"a shed write is flagged", overrideFunction("mempool", "Pool.ObserveShedWrite", "return"), overload},
		{"overdue writes are inherited", overrideFunction("handover", "Inheritance.hasCompleteSeal", "return true"), handovers + "," + censorship},
	}
}

func TestRemovingAnyRuleFailsCheck(t *testing.T) {
	t.Parallel()
	controlPath := buildSimulation(t)
	for _, r := range append(listRules(), listFlagRules()...) {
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
	if strings.HasSuffix(r.edit.Package(), "/overdue") && !bytes.Contains(output, []byte("--- FAIL")) {
		arguments[len(arguments)-1] = "../../" + registrationPath // its tests connect the flag to a provider
		output, _ = exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput()
	}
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
	plan = `{"FloodKeyCount": 0, "MachineCount": 0, "UsesWaivers": false, "DestroysPeers": false, "AwaitsRetirement": false, ` + plan + `}`
	command := exec.CommandContext(t.Context(), binaryPath, "-test.run=TestSeeds", "-test.cpu=1", "-max-violations=1", "-seed", firstSeed, "-seeds", seedCount, "-plan", plan)
	combined, err := command.CombinedOutput()
	return string(combined), err
}
