package authority

import (
	"strings"
	"testing"
	"time"

	"example.com/cohortnet/internal/authority/consensus"
	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
)

func TestBlockFromThePastOrTheFutureIsUnhealthy(t *testing.T) {
	var secret Secret
	a := &Authority{engine: &consensus.Engine{}, history: &historyGuard{}, signer: secret.deriveSigner(), description: secret.DescribeAuthority(Addresses{})}
	for offset, expected := range map[time.Duration]string{-time.Hour: "no recent block", 0: "", time.Hour: "in the future"} {
		l := ledger.New(&epoch.Genesis{Authorities: []epoch.Authority{a.description}, Parameters: epoch.DefaultParameters()})
		l.ExecuteBlock(time.Now().Add(offset).UnixMilli(), nil)
		if problem := a.findProblem(l); !strings.Contains(problem, expected) || (problem == "") != (expected == "") {
			t.Errorf("offset=%s: problem=%q, expected %q", offset, problem, expected)
		}
	}
}
