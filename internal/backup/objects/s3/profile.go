package s3

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

func (o Options) profileName() string { return cmp.Or(o.Profile, os.Getenv("AWS_PROFILE"), "default") }

// readAWSFile reads the file that a variable names, or else one in ~/.aws, as AWS's own tools do. It need not exist.
func readAWSFile(variable, name string) (*ini.File, error) {
	path := os.Getenv(variable)
	if home, err := os.UserHomeDir(); path == "" && err == nil {
		path = filepath.Join(home, ".aws", name)
	}
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	file, err := ini.LoadSources(ini.LoadOptions{InsensitiveKeys: true, AllowNestedValues: true, SpaceBeforeInlineComment: true}, text)
	if err != nil { // That would quote the line, which may be a secret.
		return nil, fmt.Errorf(`%s has a line that is neither "[profile]" nor "name = value"`, path)
	}
	return file, nil
}

// readProfile gives a profile's settings from AWS's config file. Those that it has just for S3 replace the others.
func readProfile(name string) (map[string]string, error) {
	file, err := readAWSFile("AWS_CONFIG_FILE", "config")
	if err != nil {
		return nil, err
	}
	profile := file.Section("profile " + name)
	if name == "default" && file.HasSection(name) {
		profile = file.Section(name)
	}
	settings := profile.KeysHash()
	for _, section := range []*ini.Section{profile, file.Section("services " + settings["services"])} {
		for _, line := range section.Key("s3").NestedValues() {
			key, value, _ := strings.Cut(line, "=")
			settings[strings.TrimSpace(key)] = strings.TrimSpace(value)
		}
	}
	return settings, nil
}

// credentials come from one source, and never from a second because the first has failed.
func (o Options) credentials(profile map[string]string) (*credentials.Credentials, error) {
	id, secret := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	switch {
	case o.InstanceCredentials:
		return credentials.NewIAM(""), nil
	case o.Profile != "" || id+secret == "":
		return o.profileCredentials(profile)
	case id == "" || secret == "":
		return nil, errors.New("$AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY go together, and only one is set")
	}
	return credentials.NewStaticV4(id, secret, os.Getenv("AWS_SESSION_TOKEN")), nil
}

// profileCredentials leaves only those of a process or a sign-on to the library, which would cut a secret at "#" or ";".
func (o Options) profileCredentials(profile map[string]string) (*credentials.Credentials, error) {
	file, err := readAWSFile("AWS_SHARED_CREDENTIALS_FILE", "credentials")
	if err != nil {
		return nil, err
	}
	keys := maps.Clone(profile)
	maps.Copy(keys, file.Section(o.profileName()).KeysHash())
	if id, secret := keys["aws_access_key_id"], keys["aws_secret_access_key"]; id != "" && secret != "" {
		return credentials.NewStaticV4(id, secret, keys["aws_session_token"]), nil
	}
	creds := credentials.NewFileAWSCredentials("", o.Profile)
	if found, err := creds.GetWithContext(nil); err != nil || found.AccessKeyID == "" {
		return nil, errors.Join(errors.New("a bucket needs credentials: set $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY, "+
			"put a profile in ~/.aws/credentials, or give --s3-instance-credentials"), err)
	}
	return creds, nil
}
