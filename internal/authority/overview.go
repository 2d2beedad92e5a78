package authority

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/storage"
)

const (
	overviewFileName = "status.json"
	overviewInterval = 500 * time.Millisecond
	maxOverviewAge   = 10 * time.Second
	// livenessLockFileName is not the directory's lock, because a command that probed that could make a start fail.
	livenessLockFileName = "status.lock"
	// censusTimePerMember spaces the censuses, which delay blocks and check-ins while they visit every member.
	censusTimePerMember = 300 * time.Microsecond
	stoppedProblem      = "the authority is not running; this is its last known state"
)

// Overview is what a running authority writes to its directory for the operator's commands.
type Overview struct {
	fileVersion
	UpdatedAt time.Time        `json:"updated_at"`
	Key       record.PublicKey `json:"key"`
	Status
	ledger.Policy
	ledger.Census
	HostCount        int                `json:"host_count"`
	Reachability     *Reachability      `json:"reachability,omitempty"`
	Cohorts          []Cohort           `json:"cohorts,omitempty"`
	Authorities      epoch.AuthoritySet `json:"authorities"`
	PendingApprovals []PendingApproval  `json:"pending_approvals"`
	// VotesCommittedAt is a time at which the operator's approvals were those by which the authority votes in the ledger.
	VotesCommittedAt time.Time `json:"votes_committed_at"`
	// BannedProviderCount is the number of banned keys whose tickets have not expired.
	BannedProviderCount int `json:"banned_provider_count"`

	// unreportedDuration is how long after UpdatedAt an authority that crashed can have run.
	unreportedDuration time.Duration
}

// PendingApproval is a change that an operator has approved and that is not yet in force.
type PendingApproval struct {
	Change string `json:"change"`
	// ApprovedBy holds the keys of the authorities that vote for the change.
	ApprovedBy []record.PublicKey `json:"approved_by"`
	QuorumSize int                `json:"quorum_size"`
	// Objection is why this authority withholds the vote that its operator approved.
	Objection string `json:"objection,omitempty"`
}

// LoadOverview returns the latest overview of the authority in directory.
func LoadOverview(directory string) (*Overview, error) {
	var overview Overview
	hasCrashed := storage.HasLockHolderCrashed(filepath.Join(directory, livenessLockFileName))
	if err := loadJSON(filepath.Join(directory, overviewFileName), &overview); err != nil {
		return nil, fmt.Errorf("no authority has run in dir=%q; start it first: %w", directory, err)
	}
	if overview.Problem != stoppedProblem && (hasCrashed || time.Since(overview.UpdatedAt) > maxOverviewAge) {
		overview.Problem, overview.unreportedDuration = stoppedProblem, 2*overviewInterval
	}
	return &overview, nil
}

// overviewWriter maintains the overview and the current genesis file.
type overviewWriter struct {
	*Authority
	census       ledger.Census
	hostCount    int
	reachability *Reachability
	nextCensusAt time.Time
	savedGenesis *epoch.Genesis
	retirements  []epoch.Retirement
}

// appendRetirements adds the authority sets that l has superseded and that known lacks.
// During a restart, only the barrier bounds a set's headers.
func appendRetirements(known []epoch.Retirement, l *ledger.Ledger) []epoch.Retirement {
	for len(known) < len(l.Replacements()) && len(l.Headers()) > 0 && l.GetRestartTime() == 0 {
		known = append(slices.Clip(known), epoch.ComputeRetirement(l.Headers(), len(known)))
	}
	return known
}

// publishFirstOverview takes the liveness lock last, so that the overview of a crashed process never counts as current.
func (w *overviewWriter) publishFirstOverview() error {
	if err := w.writeFiles(true); err != nil {
		return err
	}
	lock, err := storage.AcquireLivenessLock(filepath.Join(w.config.Directory, livenessLockFileName))
	if err == nil {
		w.resources = append(w.resources, lock)
	}
	return err
}

// writeOverviews runs until ctx ends.
func (w *overviewWriter) writeOverviews(ctx context.Context) {
	warning := rate.Sometimes{Interval: time.Minute}
	for isRunning := true; isRunning; {
		isRunning = request.Sleep(ctx, overviewInterval) == nil
		if err := w.writeFiles(isRunning); err != nil {
			warning.Do(func() { w.config.Logger.Warn("status not saved", "error", err) })
		}
	}
}

func (w *overviewWriter) writeFiles(isRunning bool) (err error) {
	var encoded []byte
	genesis := *w.config.Genesis
	w.engine.ViewLedger(func(l *ledger.Ledger) {
		overview := w.buildOverview(l)
		if !isRunning {
			overview.Problem = stoppedProblem
		}
		encoded, err = json.Marshal(overview)
		genesis.Replacements = w.engine.ListAppliedReplacements(l)
		w.retirements = appendRetirements(w.retirements, l)
		genesis.Retirements = w.retirements
	})
	// The overview is not synced, because the next one restores it.
	path := filepath.Join(w.config.Directory, overviewFileName)
	if err := errors.Join(err, w.saveGenesis(&genesis), os.WriteFile(path+".new", encoded, 0o600)); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

func (w *overviewWriter) saveGenesis(genesis *epoch.Genesis) error {
	if saved := w.savedGenesis; saved != nil && len(genesis.Replacements) <= len(saved.Replacements) && len(genesis.Retirements) == len(saved.Retirements) {
		return nil
	}
	if err := SaveGenesis(filepath.Join(w.config.Directory, CurrentGenesisFileName), genesis); err != nil {
		return err
	}
	w.savedGenesis = genesis
	return nil
}

func (w *overviewWriter) buildOverview(l *ledger.Ledger) *Overview {
	now := time.Now()
	if now.After(w.nextCensusAt) {
		w.census, w.hostCount = l.TakeCensus(), l.CountRunningHosts(w.presence.offersSeat)
		if w.reachability = nil; !l.IsSampled() { // A sampled ledger does not count the unreachable idle hosts.
			w.reachability = compareReachability(w.config.Sizing, l.Parameters(), w.census.ReachableHostCount, w.hostCount)
		}
		w.nextCensusAt = now.Add(time.Duration(l.MemberCount()) * censusTimePerMember)
	}
	return &Overview{
		fileVersion: newFileVersion(), UpdatedAt: now.UTC(), Key: w.key, Status: w.buildStatus(l), Policy: *l.Policy(), Census: w.census,
		Authorities: l.Authorities(), PendingApprovals: w.listPendingApprovals(l), BannedProviderCount: l.ExclusionCount(),
		HostCount: w.hostCount, Reachability: w.reachability, Cohorts: w.listCohorts(l), VotesCommittedAt: time.UnixMilli(w.ballot.committedAt.Load()).UTC(),
	}
}

func (a *Authority) listPendingApprovals(l *ledger.Ledger) []PendingApproval {
	authorities, pending, indexes := l.Authorities(), []PendingApproval{}, make(map[ledger.Proposal]int)
	findOrAdd := func(proposal ledger.Proposal) *PendingApproval {
		if _, isListed := indexes[proposal]; !isListed {
			indexes[proposal] = len(pending)
			pending = append(pending, PendingApproval{Change: proposal.String(), ApprovedBy: []record.PublicKey{}, QuorumSize: authorities.QuorumSize()})
		}
		return &pending[indexes[proposal]]
	}
	for _, tally := range l.ListTallies() {
		entry := findOrAdd(tally.Proposal)
		for _, vote := range tally.Votes {
			entry.ApprovedBy = append(entry.ApprovedBy, authorities[vote.Authority].Key)
		}
	}
	for _, r := range a.reviews.Load().reviews {
		if r.objection != nil {
			findOrAdd(r.proposal).Objection = r.objection.Error()
		}
	}
	return pending
}
