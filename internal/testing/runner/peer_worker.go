package runner

import (
	"context"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"example.com/cohortnet/internal/testing/history"
	"example.com/cohortnet/internal/testing/scenario"
)

// peerWorker contains a share of the scenario's peers.
type peerWorker struct {
	*environment
	peers []*hostedPeer
	// joiningPeers holds the initial serving peers that have yet to appear on the roster.
	joiningPeers []*hostedPeer
}

func runPeers(ctx context.Context, e *environment, id WorkerID) error {
	worker := &peerWorker{environment: e}
	directory, location := filepath.Join(e.DataDirectory, id.String()), e.locateWorker(id)
	for index, plan := range e.selectPeers(e.testbed.Peers, id) {
		hosted := newHostedPeer(e, &plan, location.getPort(index), filepath.Join(directory, strconv.Itoa(plan.Index)))
		worker.peers = append(worker.peers, hosted)
		if plan.Join < 0 && !plan.Unreachable && e.getOffset() < 0 { // a worker that starts later was restarted
			worker.joiningPeers = append(worker.joiningPeers, hosted)
		}
		go func() { e.abortOnError(hosted.runLifetime(ctx)) }()
	}
	go worker.runLiarPhases(ctx)
	go worker.recordPartitionOutages(ctx)
	go e.runFaults(ctx, injector{
		handlesFault: func(fault *scenario.Fault) bool { return !fault.IsPartition() && !fault.TargetsProcesses() },
		prepareFault: worker.prepareFault,
	})
	defer e.startSampling(ctx, directory, worker.describePeers)()
	<-ctx.Done()
	return e.writeLiarCounts(id)
}

func (w *peerWorker) runLiarPhases(ctx context.Context) {
	for index, phase := range w.Scenario.Liars.Phases {
		if index > 0 && w.sleepUntil(ctx, time.Duration(phase.At)) {
			w.testbed.SelectLiarPhase(index)
		}
	}
}

func (w *peerWorker) describePeers(sample *history.Resource) {
	w.joiningPeers = slices.DeleteFunc(w.joiningPeers, func(hosted *hostedPeer) bool {
		instance := hosted.instance.Load()
		return instance != nil && instance.peer.Status().Reachable || w.getOffset() >= hosted.plan.Leave
	})
	sample.JoiningPeerCount = len(w.joiningPeers)
	sample.Peers = make([]history.PeerTraffic, 0, len(w.peers))
	for _, hosted := range w.peers {
		if instance := hosted.instance.Load(); instance != nil {
			traffic := instance.peer.Traffic()
			sample.Peers = append(sample.Peers, history.PeerTraffic{
				Peer: hosted.plan.Index, Faulty: hosted.plan.Faulty,
				SentBytes: int64(traffic.SentBytes), ReceivedBytes: int64(traffic.ReceivedBytes),
			})
			for _, state := range instance.peer.ListReplicaStates() {
				if !hosted.plan.Faulty {
					sample.Replicas = append(sample.Replicas, history.Replica{AgeMillis: state.Age.Milliseconds(), IsStarting: state.IsStarting, IsOrphan: state.IsOrphan})
				}
			}
		}
	}
}
