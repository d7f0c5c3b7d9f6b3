package cli

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/backup/catalog"
	"keelson.dev/keelson/internal/backup/objects"
	"keelson.dev/keelson/internal/backup/objects/s3"
)

const storeHelp = `

A STORE is s3://BUCKET/PREFIX, or file:///PATH for a folder that stands in for a bucket. It holds many backups
of one cluster, which are numbered. A bucket's credentials come from $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY,
or else from ~/.aws/credentials.`

// scheme also matches an address that has lost a slash, an s3: that has lost both, and one that still has its quotes.
var scheme = regexp.MustCompile(`^[^\pL\pN./]*(?:([a-zA-Z][a-zA-Z0-9+.-]*):/|([sS]3):)`)

// placeFlags say how to reach an argument that is a folder or a store, and which of a store's backups is meant.
type placeFlags struct {
	bucket s3.Options
	number uint32
}

// add gives a command the flags for a bucket.
func (p *placeFlags) add(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&p.bucket.Endpoint, "s3-endpoint", "", "the URL of a bucket's server, which has no default ($AWS_ENDPOINT_URL)")
	flags.StringVar(&p.bucket.Region, "s3-region", "", "a bucket's region ($AWS_REGION; default: ask the server)")
	flags.StringVar(&p.bucket.Profile, "s3-profile", "", "the profile in ~/.aws to take credentials and settings from ($AWS_PROFILE)")
	flags.BoolVar(&p.bucket.InstanceCredentials, "s3-instance-credentials", false, "ask for the credentials of this machine, container or pod")
	cmd.Long += storeHelp
}

// addToRead is add for a command that reads one backup.
func (p *placeFlags) addToRead(cmd *cobra.Command) {
	p.add(cmd)
	cmd.Flags().Uint32Var(&p.number, "backup", 0, "the number of a backup in a store (default: the newest)")
}

// open gives nil for a plain folder. It takes nothing with a scheme for one.
func (p *placeFlags) open(s *session, place string) (objects.Store, error) {
	match := scheme.FindStringSubmatch(place)
	if match == nil {
		for _, name := range []string{"backup", "keep", "at", "s3-endpoint", "s3-region", "s3-profile", "s3-instance-credentials"} {
			if s.cmd.Flags().Changed(name) {
				return nil, api.Errorf(api.Code_CODE_INVALID, "--%s is for a store, and %q is a folder: write s3://BUCKET/PREFIX or file:///PATH", name, place)
			}
		}
		return nil, nil
	}
	if s.cmd.Flags().Changed("backup") && p.number == 0 {
		return nil, api.Errorf(api.Code_CODE_INVALID, "--backup is 0, and backups are numbered from 1")
	}
	kind := match[1] + match[2]
	switch rest, isAddress := strings.CutPrefix(place, kind+"://"); {
	case isAddress && strings.EqualFold(kind, "s3"):
		bucket, err := s3.Open(place, p.bucket)
		if err != nil {
			return nil, api.Errorf(api.Code_CODE_INVALID, "%v", err)
		}
		return catalog.Witnessed(bucket), nil
	case isAddress && strings.EqualFold(kind, "file") && filepath.IsAbs(rest):
		return catalog.Witnessed(objects.Folder(filepath.Clean(rest))), nil
	}
	// The rest of the address is not shown, since it may have a password.
	return nil, api.Errorf(api.Code_CODE_INVALID, "this %s: address is no store: write s3://BUCKET/PREFIX or file:///PATH, or put ./ before a folder's name", kind)
}

// openStore is open for a command that has no use for a plain folder.
func (p *placeFlags) openStore(s *session, place string) (objects.Store, error) {
	store, err := p.open(s, place)
	if store == nil && err == nil {
		return nil, fmt.Errorf("%q is a folder, and this needs a store: write s3://BUCKET/PREFIX or file:///PATH", place)
	}
	return store, err
}
