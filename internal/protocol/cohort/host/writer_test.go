package host

import (
	"bytes"
	"errors"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/protocol/cohort/seat"
	"example.com/cohortnet/internal/storage"
	"example.com/cohortnet/internal/testing/faultfs"
)

type testWriter struct {
	logWriter
	t    *testing.T
	disk *faultfs.FS
}

func newTestWriter(t *testing.T) *testWriter {
	w := &testWriter{t: t, disk: faultfs.New()}
	w.log = newSeatLog(&Config{FS: w.disk, Path: t.TempDir()}, epoch.CohortID{Generation: 1})
	t.Cleanup(w.log.close)
	return w
}

// enqueueVote adds one vote that depends on entries, each of which is one letter.
func (w *testWriter) enqueueVote(entries string, isRewrite bool) {
	w.enqueue(&seat.Output{Log: bytes.Split([]byte(entries), nil), IsRewrite: isRewrite, AfterSync: make([]seat.Message, 1)})
}

// runWrite performs the next write, and calls whileRunning before its completion.
func (w *testWriter) runWrite(whileRunning func()) {
	write, _ := w.startWrite(w.finishWrite)
	whileRunning()
	write.complete(write.Run())
}

// requireState compares the newly released votes, and the entries that would survive a power loss.
func (w *testWriter) requireState(expectedVoteCount int, expectedEntries string) {
	w.t.Helper()
	synced := &seatLog{fileSystem: storage.OS{}, path: w.log.path} // faultfs writes only synced data to the real file
	defer synced.close()
	frames, readErr := synced.readFrames()
	entries, err := decodeEntries(frames)
	voteCount, joined := len(w.takeReleased()), string(bytes.Join(entries, nil))
	if err = errors.Join(readErr, err); err != nil || voteCount != expectedVoteCount || joined != expectedEntries {
		w.t.Fatalf("voteCount=%d, entries=%q, error=%v; expected %d and %q", voteCount, joined, err, expectedVoteCount, expectedEntries)
	}
}

func TestVoteWaitsForEveryEarlierEntry(t *testing.T) {
	w := newTestWriter(t)
	w.enqueueVote("a", true)
	w.runWrite(func() {
		w.enqueueVote("", false)
		w.enqueueVote("b", false)
		w.enqueueVote("c", false)
		if _, isStarted := w.startWrite(w.finishWrite); isStarted {
			t.Fatal("two writes of one log run at once")
		}
		w.requireState(0, "")
	})
	w.requireState(2, "a")
	w.runWrite(func() {
		w.enqueueVote("d", false)
		w.enqueueVote("e", true)
	})
	w.requireState(2, "abc")
	w.runWrite(func() {})
	w.enqueueVote("", false)
	w.requireState(3, "e")
}

func TestFailedWriteDropsItsVotesAndTheEntriesAfterIt(t *testing.T) {
	w := newTestWriter(t)
	w.enqueueVote("a", true)
	w.runWrite(func() {})
	w.requireState(1, "a")
	w.disk.SetFull(true)
	w.enqueueVote("b", false)
	w.runWrite(func() { w.enqueueVote("c", false) })
	w.disk.SetFull(false)
	w.enqueueVote("xy", true)
	w.runWrite(func() {})
	w.requireState(1, "xy")
}

func TestLogOfALaterVersionIsNotTreatedAsDamaged(t *testing.T) {
	_, err := decodeEntries([][]byte{codec.Encode(logFrame{Version: logVersion + 1})})
	if !errors.Is(err, storage.ErrUnsupportedVersion) || errors.Is(err, storage.ErrCorrupt) {
		t.Fatalf("error=%v, expected only %v", err, storage.ErrUnsupportedVersion)
	}
}
