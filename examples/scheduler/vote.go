package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"strings"
	"time"

	"example.com/cohortnet"
)

const maxMessageLength = 4096

type voteRequest struct {
	Input     string `json:"input"`
	Challenge []byte `json:"challenge"`
}

type vote struct {
	Output    string `json:"output"`
	Signature []byte `json:"signature"`
}

// buildStatement returns what a worker signs to vote for output. Anyone can advertise any address, so only the signature shows who voted.
func (r voteRequest) buildStatement(output string) cohortnet.IdentityStatement {
	return cohortnet.IdentityStatement{Challenge: r.Challenge, Binding: fmt.Sprintf("scheduler-vote:%x:%s", sha256.Sum256([]byte(r.Input)), output)}
}

type voteClient struct {
	genesis *cohortnet.Genesis
	client  *http.Client
}

func newVoteClient(genesis *cohortnet.Genesis, timeout time.Duration) voteClient {
	refuseRedirect := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return voteClient{genesis, &http.Client{Timeout: timeout, CheckRedirect: refuseRedirect}}
}

func (c voteClient) requestVote(ctx context.Context, worker cohortnet.Provider, input string) (string, error) {
	url, err := c.findURL(worker)
	if err != nil {
		return "", err
	}
	sent := voteRequest{input, []byte(rand.Text())}
	body, _ := json.Marshal(sent) // No field fails to encode.
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return "", err
	}
	response, err := c.client.Do(request)
	if err != nil {
		return "", err
	}
	defer func() { _ = response.Body.Close() }()
	var received vote
	if err := json.NewDecoder(io.LimitReader(response.Body, maxMessageLength)).Decode(&received); err != nil {
		return "", err
	}
	return received.Output, cohortnet.VerifyIdentity(c.genesis, worker.ID(), sent.buildStatement(received.Output), received.Signature)
}

// findURL converts the first address of the form /ip4/IP/tcp/PORT/http. It accepts a loopback or private one only on a private network.
func (c voteClient) findURL(worker cohortnet.Provider) (string, error) {
	for _, text := range worker.Addresses() {
		address, err := netip.ParseAddrPort(strings.NewReplacer("/ip4/", "", "/tcp/", ":", "/http", "").Replace(text))
		ip := address.Addr()
		isLocal := ip.IsLoopback() || ip.IsPrivate()
		if err == nil && (isLocal && c.genesis.Parameters.AllowPrivateAddresses || !isLocal && ip.IsGlobalUnicast()) {
			return "http://" + address.String() + "/", nil
		}
	}
	return "", fmt.Errorf("worker=%s has no usable HTTP address among %q", worker.ID(), worker.Addresses())
}
