package fetch

import (
	"context"
	"sync"
	"time"

	"example.com/cohortnet/internal/network/stack"
)

// taskGroup runs the short tasks that outlast the lookup that started them.
type taskGroup struct {
	mutex   sync.Mutex
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
}

func newTaskGroup() *taskGroup {
	ctx, cancel := context.WithCancel(context.Background())
	return &taskGroup{ctx: ctx, cancel: cancel}
}

// startTask reports false and does nothing after Close.
func (g *taskGroup) startTask(timeout time.Duration, run func(context.Context)) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.ctx.Err() != nil {
		return false
	}
	g.running.Go(func() {
		stack.Reserve()
		ctx, cancel := context.WithTimeout(g.ctx, timeout)
		defer cancel()
		run(ctx)
	})
	return true
}

// Close cancels the tasks and waits for them.
func (g *taskGroup) Close() {
	g.mutex.Lock()
	g.cancel()
	g.mutex.Unlock()
	g.running.Wait()
}
