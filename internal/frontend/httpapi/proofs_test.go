package httpapi

import (
	"crypto/ed25519"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"example.com/cohortnet/internal/format/identity"
	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/node/read/proof"
	"example.com/cohortnet/internal/testing/testnet"
)

func encodeJSON(value any) string { return string(must(json.Marshal(value))) }

func TestDrawAndVerification(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{})
	network.AddProviders("voters", 5)
	organizer, auditor := startServer(t, Config{Peer: network.Peers[0]}), startServer(t, Config{Peer: network.AddSeeker()})
	organizer.waitForPopulation(t, "voters", 5)
	snapshot := must(organizer.DownloadSnapshot(t.Context(), "voters", proof.Rules{Count: 2}))
	expected := must(proof.Draw(network.Genesis, snapshot, "beacon")).Providers
	_, draw := organizer.send(t, exchange{"POST /v1/draws?seed=beacon " + encodeJSON(snapshot), "", 200, encodeJSON(expected)})
	if _, err := organizer.Advertise(t.Context(), "other", api.Advertisement{Tags: []string{"\xff"}}); err == nil || api.ClassifyError(err).Status != api.StatusInvalid {
		t.Errorf("err=%v, expected the rejection of a tag that is not UTF-8", err)
	}
	auditor.sendAll(t, []exchange{
		{"POST /v1/verifications?seed=beacon&digest=" + snapshot.Digest + " " + draw, "", 200, `"committed":true`},
		{"POST /v1/verifications " + draw, "", 200, `"committed":false`},
		{"POST /v1/verifications?seed=other " + draw, "", 400, "seed"},
		{"POST /v1/verifications?digest= " + draw, "", 400, "digest"},
		{"POST /v1/verifications " + strings.Replace(draw, expected[0], expected[1], 1), "", 400, "providers[0]"},
		{"POST /v1/draws " + encodeJSON(snapshot), "", 400, "seed"},
		{"GET /v1/topics/voters/sample?proof=true&exclude_tag=z%FCrich", "", 400, "UTF-8"},
		{"GET /v1/topics/voters/events?tag=%FF", "", 400, "UTF-8"},
		{"POST /v1/identity/proofs", "", 409, "no identity"},
	})
}

func TestIdentityProofHasTheDocumentedEncoding(t *testing.T) {
	t.Parallel()
	peer := testnet.New(t, testnet.Options{PeerCount: 1}).Peers[0]
	server := startServer(t, Config{Peer: peer})
	claim := api.IdentityClaim{Statement: identity.Statement{Challenge: []byte("0123456789abcdef"), Binding: "tls:00"}}
	_, text := server.send(t, exchange{"POST /v1/identity/proofs " + encodeJSON(claim.Statement), "", 200, peer.FormatID()})
	network, key := peer.Genesis().NetworkID(), peer.ID()
	signedBytes := slices.Concat([]byte("cohortnet/identity-proof/1"), network[:], key[:], []byte("\x100123456789abcdeftls:00"))
	if err := json.Unmarshal([]byte(text), &claim); err != nil || !ed25519.Verify(key[:], signedBytes, claim.Signature) {
		t.Fatalf("proof=%s does not verify: err=%v", text, err)
	}
	server.send(t, exchange{"POST /v1/identity/verifications " + encodeJSON(claim), "", 200, `"valid":true`})
	claim.Binding = "tls:01"
	server.send(t, exchange{"POST /v1/identity/verifications " + encodeJSON(claim), "", 400, "has not signed"})
}
