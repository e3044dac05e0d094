// Command create waits for fake-gcs-server and Azurite, whose endpoints are its arguments, and makes a bucket named cairn in each.
package main

import (
	"context"
	"errors"
	"log"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"
)

func main() {
	for _, create := range []func() error{createOnGCS, createOnAzure} {
		began := time.Now()
		for err := create(); err != nil; err = create() {
			if time.Since(began) > time.Minute {
				log.Fatal(err)
			}
			time.Sleep(100 * time.Millisecond)
		}
	}
}

func createOnGCS() error {
	response, err := http.Post(os.Args[1]+"/storage/v1/b", "application/json", strings.NewReader(`{"name": "cairn"}`))
	if err != nil {
		return err
	}
	if response.Body.Close(); response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	return nil
}

func createOnAzure() error {
	key, err := container.NewSharedKeyCredential(os.Getenv("AZURE_STORAGE_ACCOUNT"), os.Getenv("AZURE_STORAGE_KEY"))
	if err != nil {
		return err
	}
	var options container.ClientOptions
	options.Retry.MaxRetries, options.Telemetry.Disabled = -1, true
	client, err := container.NewClientWithSharedKeyCredential(os.Args[2]+"/cairn", key, &options)
	if err == nil {
		_, err = client.Create(context.Background(), nil)
	}
	return err
}
