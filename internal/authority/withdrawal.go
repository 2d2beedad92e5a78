package authority

import (
	"context"
	"fmt"
	"net/netip"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
)

func (a *Authority) handleFindWithdrawal(_ context.Context, _ netip.AddrPort, request *message.FindWithdrawalRequest) (*message.FindWithdrawalResponse, error) {
	var response message.FindWithdrawalResponse
	isCurrent := false
	a.engine.ViewLedger(func(l *ledger.Ledger) {
		isCurrent = a.isCurrent(l)
		response.WithdrawnAt, response.LedgerTime = l.FindWithdrawal(request.Key, request.Topic), l.Time()
	})
	if !isCurrent {
		return nil, fmt.Errorf("%w: the ledger with time=%d is not current", rpc.ErrUnavailable, response.LedgerTime)
	}
	response.Signature = record.SignMessage(a.signer.SigningKey, response.ComputeDigest(a.config.Genesis.NetworkID(), request))
	return &response, nil
}
