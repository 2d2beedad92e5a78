package authority_test

import (
	"errors"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/discovery/enrollment"
	"example.com/cohortnet/internal/testing/testnet"
)

func TestDirectoryReportsWithdrawalOnlyFromRecentLedger(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, nil)
	n.startAuthorities(0, 1, 2, 3)
	p, topic, withdrawnAt := n.startPeer(peerOptions{}), record.TopicID{1}, time.Now().UnixMilli()
	requireSuccess(t, p.ReleaseTicket(newTestContext(t), topic, withdrawnAt))
	if _, err := p.FindWithdrawal(newTestContext(t), topic, time.Now().Add(time.Minute).UnixMilli(), withdrawnAt); !errors.Is(err, enrollment.ErrNoQuorum) {
		t.Errorf("err=%v for a start after the ledger's time, expected ErrNoQuorum", err)
	}
	if actual, err := p.FindWithdrawal(newTestContext(t), topic, time.Now().Add(time.Minute).UnixMilli(), withdrawnAt-1); err != nil || actual.WithdrawnAt != withdrawnAt {
		t.Errorf("times=%+v, err=%v; expected the unknown withdrawal from any ledger", actual, err)
	}
	requireSuccess(t, p.ReportChange(newTestContext(t), record.TopicID{3}, withdrawnAt))
	startTimestamp := time.Now().UnixMilli()
	for queried, expected := range map[record.TopicID]message.WriteTimes{topic: {WithdrawnAt: withdrawnAt}, {2}: {}, {3}: {ChangedAt: withdrawnAt}} {
		var actual message.WriteHistory
		testnet.WaitForSuccess(t, func() (err error) {
			actual, err = p.FindWithdrawal(newTestContext(t), queried, startTimestamp, withdrawnAt)
			return err
		})
		if actual != (message.WriteHistory{WriteTimes: expected}) {
			t.Errorf("topic=%s: times=%+v, expected %+v", queried, actual, expected)
		}
	}
}
