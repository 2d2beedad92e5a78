package devnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cohortnet/internal/frontend/httpapi"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/tuning"
	"example.com/cohortnet/internal/testing/cluster"
	"example.com/cohortnet/internal/testing/scenario"
)

// WorkerCommand is the subcommand of the executable that must call RunWorker. Its arguments are the
// directory, the role and the index.
const WorkerCommand = "devnet-worker"

// registrationTimeout bounds the time from a peer's admission to its receipt.
const registrationTimeout = 15 * time.Minute

// worker is one child process.
type worker struct {
	*definition
	testbed *cluster.Testbed
	events  io.Writer
}

// RunWorker runs one process of the network in directory until ctx ends. It reports its progress
// to events, which must be safe for concurrent use.
func RunWorker(ctx context.Context, directory string, role Role, index int, events, logOutput io.Writer) (err error) {
	w := &worker{events: events}
	if w.definition, err = readDefinition(directory); err != nil {
		return err
	}
	if w.testbed, err = w.buildTestbed(logOutput); err != nil {
		return err
	}
	switch {
	case role == RoleAuthority && index >= 0 && index < len(w.AuthorityAddresses):
		err = w.runAuthority(ctx, index)
	case role == RoleAPI:
		err = w.runAPINode(ctx, index)
	case role == RolePeer:
		err = w.runPeers(ctx, index)
	default:
		return fmt.Errorf("role=%q, index=%d: the network has no such process", role, index)
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (w *worker) getDataDirectory(role Role, index int) string {
	return filepath.Join(w.Directory, dataDirectory, fmt.Sprintf("%s-%d", role, index))
}

// reportEvent ignores errors, which mean that the parent has exited.
func (w *worker) reportEvent(line string) { _, _ = fmt.Fprintln(w.events, line) }

func (w *worker) runAuthority(ctx context.Context, index int) error {
	keepConn := func(conn net.PacketConn) net.PacketConn { return conn }
	return w.testbed.RunAuthority(ctx, index, w.getDataDirectory(RoleAuthority, index), w.AuthorityAddresses[index].Addr(), nil, nil, keepConn)
}

func (w *worker) runAPINode(ctx context.Context, index int) (err error) {
	config := w.testbed.ConfigureSeeker()
	config.Mode, config.Directory = node.ModeProvide, w.getDataDirectory(RoleAPI, index)
	node, err := node.New(config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, node.Close()) }()
	if err := node.WaitReady(ctx); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return fmt.Errorf("listen for HTTP: %w", err)
	}
	go tuning.TuneNodeRuntime(ctx)
	w.reportEvent(eventListening + "http://" + listener.Addr().String())
	server := httpapi.Config{Peer: node}
	for _, topic := range w.Scenario.Topics {
		server.TopicNames = append(server.TopicNames, topic.Name)
	}
	return httpapi.Serve(ctx, listener, server)
}

func (w *worker) runPeers(ctx context.Context, processIndex int) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, plan := range w.testbed.Peers {
		if plan.Index/w.PeersPerProcess == processIndex {
			group.Go(func() error { return w.runPeer(ctx, &plan) })
		}
	}
	return group.Wait()
}

func (w *worker) runPeer(ctx context.Context, plan *scenario.Peer) (err error) {
	node, err := w.testbed.StartPeer(plan, w.getDataDirectory(RolePeer, plan.Index))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, node.Close()) }()
	if err := node.WaitAdmitted(ctx); err != nil {
		return err
	}
	w.reportEvent(eventAdmitted)
	registrationContext, cancel := context.WithTimeout(ctx, registrationTimeout)
	defer cancel()
	for _, registration := range plan.Registrations {
		if _, err := node.Advertise(registrationContext, registration.Topic, cluster.BuildAdvertisement(node, registration.Lease)); err != nil {
			return err
		}
		w.reportEvent(eventSaved)
	}
	<-ctx.Done()
	return nil
}
