package authority

import (
	"context"
	"net/netip"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
)

func (a *Authority) handleFindWithdrawal(_ context.Context, _ netip.AddrPort, request *message.FindWithdrawalRequest) (*message.FindWithdrawalResponse, error) {
	var response message.FindWithdrawalResponse
	a.engine.ViewLedger(func(l *ledger.Ledger) {
		// An old ledger can lack a write, but the key has stated each one that it holds.
		response.Times, response.RememberedSince = l.FindWriteTimes(request.Key, request.Topic), l.GetReactivationTime()
		if a.isCurrent(l) {
			response.LedgerTime = l.Time()
		}
	})
	response.Signature = record.SignMessage(a.signer.SigningKey, response.ComputeDigest(a.config.Genesis.NetworkID(), request))
	return &response, nil
}
