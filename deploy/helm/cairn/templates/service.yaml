{{- define "cairn.service" -}}
apiVersion: v1
kind: Service
metadata:
  {{- include "cairn.metadata" . | nindent 2 }}
spec:
  # Headless, so that a client can hold a connection to each node.
  clusterIP: None
  # Ready means "safe to restart the next node". During a failover or an outage of the
  # bucket no node is, yet clients should stay. Any other Service needs this too.
  publishNotReadyAddresses: true
  selector:
    {{- include "cairn.selector" . | nindent 4 }}
  ports:
    - {name: client, port: 2379}
{{- end }}
{{- include "cairn.eachSet" (list "cairn.service" .) }}
