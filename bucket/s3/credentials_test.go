package s3

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"

	"github.com/cairn-kv/cairn/bucket"
)

func TestNoRequestWaitsForARenewalOrFailsWithAShortOutageOfItsSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var down atomic.Bool
		errDown := errors.New("the source is down")
		var log strings.Builder
		life, end := context.WithCancel(bucket.WithLogger(t.Context(), slog.New(slog.NewTextHandler(&log, nil))))
		r := &renewer{life: life, fetch: func(context.Context) (aws.Credentials, error) {
			time.Sleep(time.Second)
			if down.Load() {
				return aws.Credentials{}, errDown
			}
			return aws.Credentials{AccessKeyID: "a", SecretAccessKey: "b", CanExpire: true, Expires: time.Now().Add(time.Hour)}, nil
		}}
		after := func(idle, wait time.Duration, want error) {
			t.Helper()
			time.Sleep(idle)
			began := time.Now()
			if got, err := r.Retrieve(t.Context()); !errors.Is(err, want) || err == nil && got.Expired() || time.Since(began) > wait {
				t.Errorf("after %v: got %v in %v, expired: %v", idle, err, time.Since(began), got.Expired())
			}
		}
		after(0, time.Second, nil)
		after(5*time.Hour, 0, nil)
		down.Store(true)
		after(29*time.Minute, 0, nil)
		after(time.Hour, time.Second, errDown)
		down.Store(false)
		after(3*time.Second, 0, nil)
		if said := log.String(); strings.Count(said, errDown.Error()) != 1 || strings.Count(said, "renewed") != 1 {
			t.Errorf("of one outage, the log has:\n%s", said)
		}
		end()
		after(5*time.Hour, time.Second, nil)
	})
}

func TestCredentialsThatAreRenewedOnDiskAreUsed(t *testing.T) {
	soon := func() string { return time.Now().Add(2 * time.Second).UTC().Format(time.RFC3339Nano) }
	metadata := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the machine's role was tried") }))
	defer metadata.Close()
	sts := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, `<R><AssumeRoleWithWebIdentityResult><Credentials><AccessKeyId>%s</AccessKeyId><SecretAccessKey>x</SecretAccessKey>
			<SessionToken>x</SessionToken><Expiration>%s</Expiration></Credentials></AssumeRoleWithWebIdentityResult></R>`, r.FormValue("WebIdentityToken"), soon())
	}))
	defer sts.Close()
	for variable, format := range map[string]string{
		"AWS_SHARED_CREDENTIALS_FILE": "[default]\naws_access_key_id = KEY\naws_secret_access_key = x\n",
		"AWS_WEB_IDENTITY_TOKEN_FILE": "KEY",
		"AWS_CONFIG_FILE":             "[default]\ncredential_process = echo '" + `{"Version":1,"AccessKeyId":"KEY","SecretAccessKey":"x","Expiration":"SOON"}` + "'\n",
	} {
		t.Run(variable, func(t *testing.T) {
			if testing.Short() && variable != "AWS_SHARED_CREDENTIALS_FILE" {
				t.Skip("takes seconds")
			}
			path := filepath.Join(t.TempDir(), "file")
			write := func(text string) {
				if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
					t.Fatal(err)
				}
			}
			clearAWSEnvironment(t)
			t.Setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", metadata.URL)
			t.Setenv("AWS_ENDPOINT_URL_STS", sts.URL) // the SDK ignores AWS_ENDPOINT_URL when it fetches credentials
			t.Setenv("AWS_ROLE_ARN", "arn:aws:iam::000000000000:role/dummy")
			t.Setenv(variable, path)
			write(strings.NewReplacer("KEY", "first", "SOON", soon()).Replace(format))
			var signature atomic.Value
			b := openOn(t, "", func(_ http.ResponseWriter, r *http.Request) { signature.Store(r.Header.Get("Authorization")) })
			signsWith := func(key string) bool {
				if err := b.Delete(t.Context(), "x"); err != nil {
					t.Fatal(err)
				}
				return strings.Contains(signature.Load().(string), "="+key+"/")
			}
			if !signsWith("first") {
				t.Fatalf("signed %s", signature.Load())
			}
			if variable == "AWS_SHARED_CREDENTIALS_FILE" {
				write("")
				time.Sleep(renewalPause * 3 / 2)
				if !signsWith("first") {
					t.Fatalf("while the file is empty: signed %s", signature.Load())
				}
			}
			write(strings.NewReplacer("KEY", "second", "SOON", soon()).Replace(format))
			for began := time.Now(); !signsWith("second"); time.Sleep(50 * time.Millisecond) {
				if time.Since(began) > 10*time.Second {
					t.Fatalf("still signed %s", signature.Load())
				}
			}
		})
	}
}
