package api

import (
	"strings"
	"testing"

	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/discovery/enrollment"
)

func TestAdviceForAPendingAdmissionNamesTheInvitation(t *testing.T) {
	check := checkTicket(&node.Status{Mode: node.ModeProvide}, enrollment.ErrNoQuorum, make(directoryProbe, 4))
	if !strings.Contains(check.Fix, "NAT") || !strings.Contains(check.Fix, "--invitation") {
		t.Errorf("check=%+v, expected advice for a NAT that shows each authority another address", check)
	}
}
