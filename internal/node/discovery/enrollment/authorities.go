package enrollment

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
)

// Run solves the puzzle, then checks in with every current authority until ctx ends.
func (c *Client) Run(ctx context.Context) {
	var solver sync.WaitGroup
	defer solver.Wait()
	if c.config.Invitation == "" {
		// An admitted key needs no solution of a puzzle that has become harder, so only a rejection starts that search.
		for isSolved := false; !isSolved && ctx.Err() == nil; {
			c.withSessions(ctx, func(ctx context.Context, _ []*session) {
				isSolved = c.solvePuzzle(ctx, min(c.config.Genesis.Parameters.PuzzleBits, c.getParameters().PuzzleBits))
			})
		}
		solver.Go(func() { c.improveRejectedSolutions(ctx) })
	}
	for ctx.Err() == nil {
		c.withSessions(ctx, func(ctx context.Context, sessions []*session) {
			var group sync.WaitGroup
			for _, s := range sessions {
				group.Go(func() { c.runSession(ctx, s) })
			}
			group.Wait()
		})
	}
}

func (c *Client) getParameters() *epoch.Parameters {
	return c.config.Genesis.GetParameters(c.header.Load())
}

// withSessions calls run with the current sessions and a context that also ends at the next reconfiguration.
func (c *Client) withSessions(ctx context.Context, run func(context.Context, []*session)) {
	c.mutex.Lock()
	sessions, configuration := c.sessions, c.configuration
	c.mutex.Unlock()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(configuration, cancel)()
	run(ctx, sessions)
}

// reconfigure ends the contexts of withSessions. It requires c.mutex.
func (c *Client) reconfigure() {
	c.endConfiguration()
	c.configuration, c.endConfiguration = context.WithCancel(context.Background())
}

// ApplyHeader adopts the parameters of the latest verified header, and its authorities unless the client
// knows later ones. It lets a peer join through a bootstrap peer after every genesis authority was replaced.
func (c *Client) ApplyHeader(header *epoch.Header) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previousBitCount := c.getParameters().PuzzleBits
	c.header.Store(header)
	if c.getParameters().PuzzleBits < previousBitCount {
		c.reconfigure()
	}
	c.updateStatus()
	c.applySample(header.Sample)
	if epoch.ExtendsChain(c.replacements, header.Replacements) {
		return nil
	}
	return c.switchChain(header.Replacements)
}

// adoptReplacements takes the chain of a check-in response. It must extend the known one, except for a last
// replacement that no header confirms: a liar can complete that from public votes, although no ledger applies it.
func (c *Client) adoptReplacements(replacements []epoch.Replacement) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(replacements) <= len(c.replacements) {
		return nil
	}
	confirmedCount := max(len(c.replacements)-1, len(c.config.Genesis.Replacements))
	if header := c.header.Load(); header != nil {
		confirmedCount = max(confirmedCount, len(header.Replacements))
	}
	if !epoch.ExtendsChain(replacements, c.replacements[:min(confirmedCount, len(c.replacements))]) {
		return fmt.Errorf("%w: the chain with replacementCount=%d omits known changes of the authorities", codec.ErrMalformed, len(replacements))
	}
	return c.switchChain(replacements)
}

// switchChain verifies replacements and uses the authorities at their end. It requires c.mutex.
func (c *Client) switchChain(replacements []epoch.Replacement) error {
	authorities, err := c.config.Genesis.ApplyReplacements(replacements)
	if err != nil {
		return err
	}
	if c.config.OnAuthorities != nil {
		c.config.OnAuthorities(authorities)
	}
	c.setAuthorities(authorities, replacements)
	return nil
}

// setAuthorities requires c.mutex. A successor inherits nothing from its predecessor, who may have lied.
func (c *Client) setAuthorities(authorities epoch.AuthoritySet, replacements []epoch.Replacement) {
	sessions := make([]*session, len(authorities))
	for i, authority := range authorities {
		if previous := slices.Index(c.authorities, authority); previous >= 0 {
			sessions[i] = c.sessions[previous]
		} else {
			sessions[i] = newSession(authority)
			c.restoreToken(sessions[i])
		}
	}
	c.authorities = authorities
	c.replacements = replacements
	c.sessions = sessions
	c.reconfigure()
}
