package runner

import (
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/testing/faultfs"
	"example.com/cohortnet/internal/testing/scenario"
)

// hostedPeer is a peer of the schedule across its restarts.
type hostedPeer struct {
	*environment
	plan      *scenario.Peer
	publicKey record.PublicKey
	port      uint16
	directory string
	writers   []*topicWriter
	// clockStep is the sum of the active clock_step faults, in nanoseconds.
	clockStep atomic.Int64
	// instance is nil while the peer is stopped. Writing it requires mutex.
	instance atomic.Pointer[peerInstance]

	mutex sync.Mutex
	// suspensionCount is the number of reasons why the peer is stopped: overlapping faults, or
	// being outside its lifetime.
	suspensionCount int
}

// peerInstance is a peer from one start to the next stop.
type peerInstance struct {
	peer        *node.Peer
	conn        net.PacketConn
	disk        *faultfs.FS
	stopWriters []func()
}

func newHostedPeer(e *environment, plan *scenario.Peer, port uint16, directory string) *hostedPeer {
	return &hostedPeer{
		environment: e, plan: plan, publicKey: record.GetPublicKey(e.Scenario.DeriveKey(plan)), port: port, directory: directory,
		writers: newTopicWriters(plan.Registrations, e.Scenario.DrawTags(plan.Index)), suspensionCount: 1,
	}
}

// runLifetime starts the peer when it joins, and stops it and deletes its data when it leaves.
func (h *hostedPeer) runLifetime(ctx context.Context) error {
	if h.getOffset() < h.plan.Leave && h.sleepUntil(ctx, h.plan.Join) {
		if err := h.resumePeer(ctx); err != nil {
			return err
		}
	}
	if h.plan.Leave == scenario.Never || !h.sleepUntil(ctx, h.plan.Leave) {
		return nil
	}
	h.suspendPeer()
	return os.RemoveAll(h.directory)
}

// suspendPeer stops the peer until the matching call of resumePeer. It closes the socket first, so
// that the network receives no notice.
func (h *hostedPeer) suspendPeer() {
	h.stopPeer(func(instance *peerInstance) { _ = instance.conn.Close() })
}

// shutDownPeer is suspendPeer for a clean departure, as after SIGTERM.
func (h *hostedPeer) shutDownPeer() {
	h.stopPeer(func(instance *peerInstance) { _ = instance.peer.Shutdown(context.Background()) })
}

func (h *hostedPeer) stopPeer(leaveNetwork func(*peerInstance)) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.suspensionCount++
	h.recordPresence(h.plan, false)
	if instance := h.instance.Swap(nil); instance != nil {
		leaveNetwork(instance)
		for _, stop := range instance.stopWriters {
			stop()
		}
		_ = instance.peer.Close() // It reports the closed socket and injected disk faults.
	}
}

func (h *hostedPeer) resumePeer(ctx context.Context) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.suspensionCount--; h.suspensionCount > 0 {
		return nil
	}
	instance, err := h.startInstance()
	if err != nil {
		return fmt.Errorf("start peer: index=%d: %w", h.plan.Index, err)
	}
	h.recordPresence(h.plan, true)
	for _, writer := range h.writers {
		instance.stopWriters = append(instance.stopWriters, startTask(ctx, func(ctx context.Context) {
			h.abortOnError(writer.runWrites(ctx, h.timeline, instance.peer, h.recordIntent))
		}))
	}
	h.instance.Store(instance)
	return nil
}

func (h *hostedPeer) startInstance() (_ *peerInstance, err error) {
	instance := &peerInstance{disk: faultfs.New()}
	if instance.conn, err = h.network.openSocket(h.port); err != nil {
		return nil, err
	}
	instance.peer, err = h.testbed.StartPeer(h.plan, h.directory, func(config *node.Config) {
		config.Conn = instance.conn
		config.Now = func() time.Time { return time.Now().Add(h.plan.ClockOffset + time.Duration(h.clockStep.Load())) }
		config.OnWrite = h.newWriteRecorder(h.plan.Faulty)
		if slices.ContainsFunc(h.Scenario.Faults, needsFaultFS) {
			config.FS = instance.disk
		}
	})
	return instance, err
}

func needsFaultFS(fault scenario.Fault) bool {
	return fault.Kind == scenario.FaultPowerLoss || fault.Kind == scenario.FaultFullDisk || fault.Kind == scenario.FaultSlowDisk
}

// modifyDisk calls modify on the file system of the peer, if it is running.
func (h *hostedPeer) modifyDisk(modify func(*faultfs.FS)) {
	if instance := h.instance.Load(); instance != nil {
		modify(instance.disk)
	}
}

// replaceDisk replaces the data of a suspended peer with files, and makes it repeat its latest writes.
func (h *hostedPeer) replaceDisk(files backup) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, writer := range h.writers {
		writer.nextIndex = 0
	}
	return files.restoreDirectory(h.directory)
}
