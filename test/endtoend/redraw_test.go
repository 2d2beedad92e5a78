//go:build long

package endtoend

import (
	"crypto/ed25519"
	"crypto/sha256"
	"flag"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/testing/adversary"
	"example.com/cohortnet/internal/testing/testnet"
	"example.com/cohortnet/internal/testing/testnet/virtualnet"
)

var (
	runsAllLosses = flag.Bool("all-losses", false, "run every case of TestServiceAfterAPermanentLoss")
	omitsRedraw   = flag.Bool("omit-redraw", false, "measure TestServiceAfterAPermanentLoss without stall votes, which fails its checks of partial samples")
)

// The quorum is 14 seats, and a fence 12.
const lossCohortSize, lossPeerCount, lossLiarCount = 20, 30, 4

// lossNetwork has a real ledger and one cohort. Each serving peer is honest until its coalition is told otherwise.
type lossNetwork struct {
	*virtualNetwork
	coalitions []*adversary.Coalition
}

func startLossNetwork(t *testing.T) *lossNetwork {
	parameters := newOutageParameters()
	parameters.CohortSize, parameters.CohortCount, parameters.MinRosterSize = lossCohortSize, 1, lossPeerCount
	parameters.RoundInterval, parameters.CheckInInterval = 2_000, 15_000
	parameters.EpochDuration, parameters.HeaderLifetime = 3*time.Minute.Milliseconds(), 6*time.Minute.Milliseconds()
	n := &lossNetwork{virtualNetwork: &virtualNetwork{Network: virtualnet.NewWithLedger(t, parameters), t: t, logger: testnet.NewLogger(t, "observer")}}
	n.Configure = func(config *node.Config) {
		seed := sha256.Sum256([]byte(config.Directory))
		config.Keys = node.Keys{Identity: ed25519.NewKeyFromSeed(seed[:]), Seat: certificate.NewPrivateKey(seed)}
		coalition := adversary.NewCoalition(adversary.Config{Genesis: n.Genesis, IsAccomplice: func(record.PublicKey) bool { return false }})
		coalition.SetBehaviors(adversary.Honest)
		liar := coalition.NewLiar(config.Keys.Identity, config.Keys.Seat)
		config.WrapHandler, config.WrapNetwork, n.coalitions = liar.WrapHandler, liar.WrapNetwork, append(n.coalitions, coalition)
	}
	for range lossPeerCount {
		n.AddPeer(node.ModeServe)
	}
	n.Configure = nil
	if !*omitsRedraw {
		n.MonitorCohorts()
	}
	time.Sleep(visibilityBound)
	n.observer = n.AddPeer(node.ModeSeek)
	n.addProviders()
	return n
}

// loseMembers stops percentage of the cohort's honest members, and returns the header that lists it. Liars that vote count as honest.
func (n *lossNetwork) loseMembers(percentage int, areLiarsSilent bool) *epoch.Header {
	resolver := n.Peers[0].Resolver()
	header := resolver.GetLatestHeader()
	cohort, err := resolver.GetCohortByID(n.t.Context(), epoch.CohortID{Generation: header.Cohorts[0].Generation})
	requireNoError(n.t, err)
	var peerIndexes []int
	for _, member := range slices.Backward(cohort.Members) {
		peerIndexes = append(peerIndexes, slices.IndexFunc(n.Peers, func(p *node.Peer) bool { return p.ID() == member.IdentityKey }))
	}
	if areLiarsSilent {
		for _, index := range peerIndexes[:lossLiarCount] {
			n.coalitions[index].SetBehaviors(adversary.Silent)
		}
		peerIndexes = peerIndexes[lossLiarCount:]
	}
	for _, index := range peerIndexes[:(len(peerIndexes)*percentage+50)/100] {
		n.StopPeer(index)
	}
	return header
}

// lossOutcome holds times since the loss. Each is 0 if the event has not occurred.
type lossOutcome struct {
	// listed is when a sample first had the newcomer, and saved when that got its receipt.
	listed, saved, lastPartial time.Duration
}

// observeLoss starts a newcomer, and samples the whole topic until that has been saved and results are complete.
func (n *lossNetwork) observeLoss() (outcome lossOutcome) {
	const minDuration, maxDuration = time.Minute, 15 * time.Minute
	lostAt, newcomer, savedAfter := time.Now(), n.AddPeer(node.ModeProvide), make(chan time.Duration, 1)
	go func() {
		time.Sleep(visibilityBound)
		if _, err := newcomer.Advertise(n.t.Context(), topicName, provider.Advertisement{Addresses: []string{"/ip4/127.0.0.1/tcp/4000"}}); err == nil {
			savedAfter <- time.Since(lostAt)
		}
	}()
	for ; outcome.saved == 0 || time.Since(lostAt) < max(minDuration, outcome.lastPartial+2*visibilityBound); time.Sleep(2 * time.Second) {
		elapsed := time.Since(lostAt)
		if elapsed > maxDuration {
			n.t.Fatalf("outcome=%+v after %v", outcome, elapsed)
		}
		if len(savedAfter) > 0 {
			outcome.saved = <-savedAfter
		}
		result, err := n.observer.Seeker().Sample(n.t.Context(), topicID, seeker.SampleOptions{Count: virtualProviderCount + 1, AllowPartial: true})
		if err != nil || result.Status != seeker.StatusComplete {
			outcome.lastPartial = elapsed
		} else if len(result.Providers) < virtualProviderCount {
			n.t.Fatalf("a complete sample after %v has providerCount=%d", elapsed, len(result.Providers))
		}
		if err == nil && outcome.listed == 0 && len(result.Providers) == virtualProviderCount+1 {
			outcome.listed = elapsed
		}
	}
	return outcome
}

func TestServiceAfterAPermanentLoss(t *testing.T) {
	type recovery int
	const uninterrupted, byFence, byExpiry recovery = 0, 1, 2
	for _, test := range []struct {
		percentage                 int
		areLiarsSilent, isOptional bool
		expected                   recovery
	}{
		{10, false, true, uninterrupted}, {20, false, true, uninterrupted}, {30, false, true, uninterrupted}, {40, false, true, byFence},
		{10, true, true, uninterrupted}, {20, true, false, byFence}, {30, true, true, byExpiry},
	} {
		if test.isOptional && !*runsAllLosses {
			continue
		}
		t.Run(fmt.Sprintf("percentage=%d,areLiarsSilent=%t", test.percentage, test.areLiarsSilent), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				n := startLossNetwork(t)
				info := n.loseMembers(test.percentage, test.areLiarsSilent).Cohorts[0]
				termEnd, expiry := time.Until(time.UnixMilli(info.Term.EndsAt)), time.Until(time.UnixMilli(info.ExpiresAt))
				outcome := n.observeLoss()
				t.Logf("listed=%v, saved=%v, lastPartial=%v, termEnd=%v, expiry=%v", outcome.listed, outcome.saved, outcome.lastPartial, termEnd, expiry)
				if test.expected == uninterrupted {
					if outcome.lastPartial > 0 {
						t.Error("expected only complete samples")
					}
					return
				}
				// The predecessor may run until stopsAt, with or without a redraw.
				stopsAt, maxLease := map[recovery]time.Duration{byFence: termEnd, byExpiry: expiry}[test.expected], time.Duration(n.Genesis.Parameters.MaxLease)*time.Millisecond
				if outcome.saved < stopsAt || outcome.saved > stopsAt+recoveryTimeout {
					t.Errorf("expected the receipt within %v after %v", recoveryTimeout, stopsAt)
				}
				if outcome.lastPartial < stopsAt+maxLease || outcome.lastPartial > stopsAt+maxLease+recoveryTimeout {
					t.Errorf("expected complete samples within %v after %v", recoveryTimeout, stopsAt+maxLease)
				}
				if rotation := termEnd - epoch.ExtensionLead*time.Millisecond; outcome.listed == 0 || outcome.listed >= rotation {
					t.Errorf("expected a partial sample of all providers before the planned rotation after %v", rotation)
				}
			})
		})
	}
}
