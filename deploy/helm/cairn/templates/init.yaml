{{- /* It is no hook: one before the install has no service account yet, and one after it would wait for the nodes that wait for it. */}}
{{- if and .Values.init .Release.IsInstall }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ include "cairn.name" . }}-init
  namespace: {{ .Release.Namespace | quote }}
spec:
  template:
    metadata:
      # The nodes' selectors must not match it.
      labels: {{ merge (dict "app.kubernetes.io/name" "cairn-init" "app.kubernetes.io/instance" .Release.Name) .Values.podLabels | toJson }}
      annotations: {{ toJson .Values.podAnnotations }}
    spec:
      {{- include "cairn.pod" . | nindent 6 }}
      restartPolicy: Never
      containers:
        - name: init
          {{- include "cairn.container" . | nindent 10 }}
          env: {{ toJson .Values.env }}
          resources:
            requests: {cpu: 100m, memory: 256Mi}
            limits: {memory: 256Mi}
          args:
            - init
            - {{ include "cairn.bucket" . }}
      {{- if .Values.encryption.secretName }}
            - {{ include "cairn.keyFlag" . }}
          volumeMounts:
            - {{ include "cairn.keyMount" . }}
      volumes:
        - {{ include "cairn.keyVolume" . }}
      {{- end }}
{{- end }}
