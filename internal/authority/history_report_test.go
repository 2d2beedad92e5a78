package authority

import (
	"context"
	"log/slog"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/testing/fixture"
	"example.com/cohortnet/internal/testing/testnet/memnet"
)

func TestHeaderIsReportedUnlessTheRecipientHasIssuedIt(t *testing.T) {
	series := fixture.NewHeaderSeries(16, time.Now().UnixMilli())
	fork, network := *series, series.Genesis.NetworkID()
	issued := series.Rotate()
	for _, test := range []struct {
		name                string
		signed              *epoch.SignedHeader
		answersHasHeader    bool
		expectedReportCount int
	}{
		{"issued", issued, true, 0},
		{"the same generation of another history", fork.Rotate(func(h *epoch.Header) { h.RosterSize++ }), true, 1},
		{"reported before, but not in the ledger", series.Rotate(), true, 1},
		{"earlier release", issued, false, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			var links memnet.Network
			mux, reportCount := rpc.NewMux(network), 0
			recipient := &Authority{publisher: newPublisher(series.Genesis, nil, mux, slog.New(slog.DiscardHandler))}
			if err := recipient.publisher.addGeneration(*issued, nil); err != nil {
				t.Fatal(err)
			}
			if _, err := recipient.publisher.resolver.AddHeader(series.Latest); err != nil {
				t.Fatal(err)
			}
			if test.answersHasHeader {
				rpc.HasHeader.Handle(mux, recipient.handleHasHeader)
			}
			rpc.ReportHeader.Handle(mux, func(context.Context, netip.AddrPort, *epoch.SignedHeader) (*rpc.Empty, error) {
				reportCount++
				return &rpc.Empty{}, nil
			})
			links.SetHandler(0, mux.Serve)
			sender := &Authority{publisher: &publisher{client: rpc.NewClient(&links, network)}}
			if sender.reportHeader(t.Context(), memnet.GetAddress(0), test.signed); reportCount != test.expectedReportCount {
				t.Errorf("%s: reportCount=%d, expected %d", test.name, reportCount, test.expectedReportCount)
			}
		})
	}
}
