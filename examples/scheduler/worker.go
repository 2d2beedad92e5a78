package main

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"time"

	"example.com/cohortnet"
)

const withdrawalTimeout = 10 * time.Second

type worker struct {
	capability string
	capacity   uint64
	// isSilent keeps the worker registered without answering, like one that has crashed within its lease.
	isSilent bool
}

// computeOutput stands for the work of a job.
func computeOutput(input string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(input))) }

// serve advertises w and answers jobs until ctx ends.
func (w worker) serve(ctx context.Context, genesis *cohortnet.Genesis) (err error) {
	// A real worker keeps its directory, and with it its identity and registrations.
	directory, err := os.MkdirTemp("", "worker")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	node, err := cohortnet.New(cohortnet.Config{Genesis: genesis, Mode: cohortnet.ModeProvide, DataDirectory: directory})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, node.Close()) }()
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		return err
	}
	server := &http.Server{Handler: w.newHandler(node), ReadTimeout: time.Minute}
	defer func() { err = errors.Join(err, server.Close()) }()
	go func() { _ = server.Serve(listener) }() // It ends with Close.

	// An outage prevents renewals, so the longest lease keeps the worker in partial samples for the longest time.
	if _, err := node.Advertise(ctx, topic, cohortnet.Advertisement{
		Addresses: []string{fmt.Sprintf("/ip4/127.0.0.1/tcp/%d/http", listener.Addr().(*net.TCPAddr).Port)},
		Tags:      []string{w.capability}, Capacity: w.capacity, Lease: time.Duration(node.Parameters().MaxLease) * time.Millisecond,
	}); err != nil {
		return err
	}
	<-ctx.Done()
	withdrawalCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), withdrawalTimeout)
	defer cancel()
	if _, err := node.Withdraw(withdrawalCtx, topic); err != nil {
		log.Printf("worker=%s stays listed until its lease ends: %v", node.ID(), err)
	}
	return nil
}

func (w worker) newHandler(node *cohortnet.Node) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(io.LimitReader(request.Body, maxMessageLength))
		if w.isSilent {
			<-request.Context().Done()
			return
		}
		var received voteRequest
		if err := errors.Join(err, json.Unmarshal(body, &received)); err != nil {
			http.Error(response, err.Error(), http.StatusBadRequest)
			return
		}
		answer := vote{Output: computeOutput(received.Input)}
		if answer.Signature, err = node.ProveIdentity(received.buildStatement(answer.Output)); err != nil {
			http.Error(response, err.Error(), http.StatusBadRequest)
			return
		}
		_ = json.NewEncoder(response).Encode(answer) // It fails only if the scheduler has disconnected.
	}
}
