package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/frontend/api"
)

// Process exit codes.
const (
	exitSuccess = 0
	exitFailure = 1
	exitUsage   = 2
	exitPartial = 3
	exitRefused = 4
)

// exitError is an error that selects the process exit code.
type exitError struct {
	code  int
	cause error
}

func (e *exitError) Error() string { return e.cause.Error() }
func (e *exitError) Unwrap() error { return e.cause }

// NewUsageError returns an error about the command line, which exits with exitUsage.
func NewUsageError(format string, arguments ...any) error {
	return &exitError{code: exitUsage, cause: fmt.Errorf(format, arguments...)}
}

// Main runs root on the process arguments and returns the exit code. The first SIGINT or SIGTERM
// cancels the command's context; a second one terminates the process.
func Main(root *cobra.Command) int {
	// By default the runtime ends a crash with the code of exitUsage, which a service manager does not restart.
	debug.SetTraceback("crash")
	disableCoreDumps()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	return Execute(ctx, root, os.Args[1:])
}

// Execute runs root on arguments, prints its error and returns the exit code.
func Execute(ctx context.Context, root *cobra.Command, arguments []string) int {
	root.SetArgs(arguments)
	root.SilenceErrors, root.SilenceUsage = true, true
	requireCompletionShell(root, arguments)
	hasStarted := false
	observeStart(root, &hasStarted)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	code := exitFailure
	if coded, ok := errors.AsType[*exitError](err); ok {
		code = coded.code
	} else if !hasStarted {
		code = exitUsage
	}
	command.PrintErrf("%s: %s\n", root.Name(), escapeLines(err.Error()))
	failure := api.ClassifyError(err)
	if code == exitUsage {
		command.PrintErrf("Run '%s --help' for usage.\n", command.CommandPath())
		failure.Status = api.StatusInvalid
	}
	writeFailure(command, arguments, failure)
	return code
}

// requireCompletionShell makes an unknown shell a usage error. Cobra checks only the arguments of a command that can run.
func requireCompletionShell(root *cobra.Command, arguments []string) {
	root.InitDefaultCompletionCmd(arguments...)
	for _, command := range root.Commands() {
		if command.Name() == "completion" {
			command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
		}
	}
}

// observeStart sets *hasStarted when a RunE function is entered. Cobra's own errors about flags
// and arguments have no type, so they are recognized by preceding that call.
func observeStart(command *cobra.Command, hasStarted *bool) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			*hasStarted = true
			return run(command, arguments)
		}
	}
	for _, child := range command.Commands() {
		observeStart(child, hasStarted)
	}
}

// newParentCommand returns a command that only groups children, and fails without one.
func newParentCommand(name, summary string, children ...*cobra.Command) *cobra.Command {
	parent := &cobra.Command{
		Use:   name,
		Short: summary,
		Args:  cobra.NoArgs,
		RunE:  func(*cobra.Command, []string) error { return NewUsageError("%s requires a subcommand", name) },
	}
	parent.AddCommand(children...)
	return parent
}
