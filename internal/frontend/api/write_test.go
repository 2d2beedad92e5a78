package api_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/testing/testnet"
)

func getFailureStatus(_ *api.Confirmation, err error) api.Status {
	if err == nil {
		return ""
	}
	return api.ClassifyError(err).Status
}

func TestWriteThatTimesOutAtAnyStageIsNotSaved(t *testing.T) {
	t.Parallel()
	service := api.NewLocal(testnet.New(t, testnet.Options{PeerCount: 1}).Peers[0])
	for _, timeout := range []time.Duration{time.Second, time.Millisecond, 0} {
		newContext := func() context.Context {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			t.Cleanup(cancel)
			return ctx
		}
		for index, status := range []api.Status{
			getFailureStatus(service.Advertise(newContext(), "advertised", api.Advertisement{})),
			getFailureStatus(service.UpdateRegistration(newContext(), "advertised", api.AdvertisementPatch{})),
			getFailureStatus(service.Withdraw(newContext(), "withdrawn")),
		} {
			if status != api.StatusNotSaved {
				t.Errorf("timeout=%v, write=%d: status=%q, expected %q", timeout, index, status, api.StatusNotSaved)
			}
		}
	}
}

func TestBanIsReportedUntilItIsLifted(t *testing.T) {
	t.Parallel()
	// An unban applies only after the longest lease.
	network := testnet.Start(t, testnet.Options{Parameters: func(p *epoch.Parameters) { p.DefaultLease, p.MaxLease = p.MinLease, p.MinLease }})
	peer := network.AddPeer(func(config *node.Config) { config.Mode = node.ModeProvide })
	ctx, service := t.Context(), api.NewLocal(peer)
	expectAdvertisement := func(topic string, expected api.Status) {
		t.Helper()
		if status := getFailureStatus(service.Advertise(ctx, topic, api.Advertisement{})); status != expected {
			t.Fatalf("topic=%q: status=%q, expected %q", topic, status, expected)
		}
	}
	waitForState := func(expected api.RegistrationState) {
		t.Helper()
		testnet.WaitUntil(t, testnet.Timeout, "every registration is "+string(expected), func() bool {
			_ = peer.Resolver().Refresh(ctx) // A node without a seat would take a minute to do so.
			status, err := service.GetStatus(ctx)
			return err == nil && !slices.ContainsFunc(status.Registrations, func(r api.Registration) bool { return r.State != expected })
		})
	}
	expectAdvertisement("earlier", "")

	network.ApproveProposal(ledger.Proposal{Action: ledger.ActionBan, Key: peer.ID()})
	waitForState(api.StateBanned)
	report, err := service.RunChecks(ctx)
	if err != nil || !slices.ContainsFunc(report.Checks, func(c api.Check) bool { return c.Name == "renewal" && strings.Contains(c.Detail, "banned") }) {
		t.Errorf("report=%+v, err=%v, expected the ban in the renewal check", report, err)
	}
	for _, topic := range []string{"earlier", "later"} {
		if _, err := service.Advertise(ctx, topic, api.Advertisement{Capacity: 1}); getFailureStatus(nil, err) != api.StatusConflict || errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("topic=%q: err=%v, expected the ban before the timeout", topic, err)
		}
	}

	network.ApproveProposal(ledger.Proposal{Action: ledger.ActionUnban, Key: peer.ID()})
	waitForState(api.StateSaved)
	expectAdvertisement("later", "")
}
