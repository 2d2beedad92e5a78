package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/frontend/httpapi"
	"example.com/cohortnet/internal/frontend/spelling"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/storage"
)

// Environment variables that supply the defaults of --api and --api-token-file.
const (
	apiVariable   = "COHORTNET_API"
	tokenVariable = "COHORTNET_API_TOKEN"
)

// clientFlags selects the api.Service of a command: a running node, or a standalone peer that
// exists for the duration of the command.
type clientFlags struct {
	outputFlags
	apiURL      string
	tokenPath   string
	genesisPath string
	standalone  node.Config
	// requiresIdentity keeps the standalone peer from creating a key.
	requiresIdentity bool
	// validateFlags, if set, runs before the standalone peer starts and waits for the DNS.
	validateFlags func() error
}

// serviceFunc is the body of a client command.
type serviceFunc func(command *cobra.Command, service api.Service) error

func (f *clientFlags) registerRemote(command *cobra.Command) {
	f.register(command)
	flags := command.Flags()
	flags.StringVar(&f.apiURL, "api", cmp.Or(os.Getenv(apiVariable), "http://"+httpapi.DefaultAddress), "`URL` of a running node, also read from $"+apiVariable)
	flags.Lookup("api").DefValue = "http://" + httpapi.DefaultAddress // The variable can hold a password.
	flags.StringVar(&f.tokenPath, "api-token-file", "", "`file` with the node's API token (default $"+tokenVariable+")")
}

// bindCommand completes command with the flags of f, and makes it call run with the selected service.
func (f *clientFlags) bindCommand(command *cobra.Command, run serviceFunc) *cobra.Command {
	f.standalone.Mode = node.ModeSeek
	f.registerRemote(command)
	flags := command.Flags()
	flags.StringVar(&f.genesisPath, "genesis", "", "run without a node, on the network of this genesis `file`")
	flags.Var(newBootstrapValue(command, &f.standalone.BootstrapAddresses, &f.standalone.BootstrapNames), "bootstrap", "with --genesis: `host:port` of a peer to ask before the authorities (repeatable)")
	flags.StringArrayVar(&f.standalone.RelayURLs, "relay", nil, "with --genesis: `URL` of an untrusted node that carries lookups instead of UDP (repeatable)")
	command.MarkFlagsMutuallyExclusive("api", "genesis")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if command.Flags().Changed("genesis") {
			return assignExitCode(f.runStandalone(command, run))
		}
		return assignExitCode(f.runRemote(command, run))
	}
	return command
}

// bindTopicCommand is bindCommand for a command whose only argument is a topic name.
func (f *clientFlags) bindTopicCommand(command *cobra.Command, run func(*cobra.Command, api.Service, string) error) *cobra.Command {
	command.ValidArgsFunction = cobra.NoFileCompletions
	command.Args = func(_ *cobra.Command, arguments []string) error {
		if len(arguments) != 1 {
			return fmt.Errorf("expected one TOPIC argument, received %d", len(arguments))
		}
		_, err := record.NewTopicID(arguments[0])
		return err
	}
	return f.bindCommand(command, func(command *cobra.Command, service api.Service) error {
		topic := command.Flags().Arg(0)
		for _, warning := range spelling.ListWarnings(topic, listFlagValues(command, "tag"), listFlagValues(command, "exclude-tag"), listFlagValues(command, "any-tag")) {
			printWarning(command, warning)
		}
		return run(command, service, topic)
	})
}

// registerIdentity gives the standalone peer a persistent identity, which writes require.
func (f *clientFlags) registerIdentity(command *cobra.Command) {
	f.standalone.Mode = node.ModeProvide
	command.Flags().StringVar(&f.standalone.Directory, "dir", "", "with --genesis: data `directory` with the provider's key (default: one per user and network)")
	command.Flags().StringVar(&f.standalone.Invitation, "invitation", "", "with --genesis: admission invitation, if the network requires one")
}

func (f *clientFlags) runRemote(command *cobra.Command, run serviceFunc) error {
	for _, name := range []string{"bootstrap", "dir", "invitation", "relay", "renew"} {
		if command.Flags().Changed(name) {
			return NewUsageError("--%s requires --genesis", name)
		}
	}
	token, err := readToken(f.tokenPath)
	if err != nil {
		return err
	}
	client, err := httpapi.NewClient(f.apiURL, token)
	if err != nil {
		return err
	}
	if err = run(command, client); errors.Is(err, httpapi.ErrUnreachable) && command.Context().Err() == nil {
		err = fmt.Errorf("%w\nStart one with 'cohortnet node' or select another with --api URL; topic commands also run without a node, with --genesis FILE", err)
	}
	return err
}

func (f *clientFlags) runStandalone(command *cobra.Command, run serviceFunc) error {
	if f.validateFlags != nil {
		if err := f.validateFlags(); err != nil {
			return err
		}
	}
	if err := loadPeerConfig(command, f.genesisPath, &f.standalone); err != nil {
		return err
	}
	if f.requiresIdentity && !node.HasIdentity(f.standalone.Directory) {
		return NewUsageError("directory=%s has no provider key; pass the provider's data directory as --dir, or its node as --api", f.standalone.Directory)
	}
	standalone, err := startPeer(f.standalone)
	if err != nil {
		return err
	}
	// A slow resolver would take the whole timeout of a lookup. A command with --timeout retries until then.
	if !command.Flags().Changed("timeout") {
		stopProgress := StartProgress(command, func() string { return "waiting for the DNS to resolve the authorities' names" })
		standalone.WaitForRoute(command.Context())
		stopProgress()
	}
	return errors.Join(run(command, api.NewLocal(standalone)), standalone.Close())
}

// readToken returns the token in the file at path, or the one in the environment if path is empty.
func readToken(path string) (string, error) {
	if path == "" {
		value := os.Getenv(tokenVariable)
		token := strings.TrimSpace(value)
		if value != "" && (token == "" || strings.ContainsFunc(token, unicode.IsControl)) {
			return "", NewUsageError("$%s must contain one line of text", tokenVariable)
		}
		return token, nil
	}
	contents, err := storage.ReadLimitedFile(path, maxSettingsSize)
	if err != nil {
		return "", NewUsageError("read api-token-file: %w", err)
	}
	token := bytes.TrimSpace(bytes.TrimPrefix(contents, []byte("\ufeff")))
	if len(token) == 0 || bytes.ContainsFunc(token, func(character rune) bool { return character < '!' || character > '~' }) {
		return "", NewUsageError("api-token-file=%s must contain one word of ASCII text", path)
	}
	return string(token), nil
}

// assignExitCode gives refusals and invalid parameters their exit codes.
func assignExitCode(err error) error {
	if err == nil {
		return nil
	}
	switch api.ClassifyError(err).Status {
	case api.StatusRefused:
		return &exitError{code: exitRefused, cause: err}
	case api.StatusInvalid:
		return &exitError{code: exitUsage, cause: err}
	default:
		return err
	}
}
