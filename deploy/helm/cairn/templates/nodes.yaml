{{- define "cairn.statefulSet" -}}
{{- /* With the policy Parallel, a rollout stops the last pod whatever state the others are in. */}}
{{- if and (ne .Values.updateStrategy "OnDelete") (ne (int .Values.upgradeWhileNotReady) .Release.Revision) }}
{{- $status := dig "status" dict (lookup "apps/v1" "StatefulSet" .Release.Namespace (include "cairn.setName" .)) }}
{{- $ready := int (dig "readyReplicas" 0 $status) }}
{{- $all := int (dig "replicas" 0 $status) }}
{{- if lt $ready $all }}
{{- fail (printf "only %d of %d pods are ready, so stopping one could stop the cluster. Wait until all are. If this upgrade is what mends them, set upgradeWhileNotReady=%d" $ready $all .Release.Revision) }}
{{- end }}
{{- end }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  {{- include "cairn.metadata" . | nindent 2 }}
spec:
  replicas: {{ if .Light }}{{ .Values.light.nodes }}{{ else }}{{ .Values.nodes }}{{ end }}
  serviceName: {{ include "cairn.setName" . }}
  # After a crash of all nodes, none is ready until the others are running too.
  podManagementPolicy: Parallel
  {{- if eq .Values.updateStrategy "OnDelete" }}
  updateStrategy: {type: OnDelete, rollingUpdate: null}
  {{- else }}
  updateStrategy: {type: RollingUpdate}
  {{- end }}
  selector:
    matchLabels:
      {{- include "cairn.selector" . | nindent 6 }}
  template:
    metadata:
      labels: {{ merge (include "cairn.selector" . | fromYaml) .Values.podLabels | toJson }}
      annotations: {{ toJson .Values.podAnnotations }}
    spec:
      {{- include "cairn.pod" . | nindent 6 }}
      # A node leaves the cluster within 40 s. With a large store it then checks the bucket, and saves its data if that is damaged.
      terminationGracePeriodSeconds: 3600
      {{- if .Values.zones.onePerMachine }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  {{- include "cairn.selector" . | nindent 18 }}
      {{- end }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: {{ .Values.zones.whenUnsatisfiable }}
          labelSelector:
            matchLabels:
              {{- include "cairn.selector" . | nindent 14 }}
      containers:
        - name: cairn
          {{- include "cairn.container" . | nindent 10 }}
          env:
            - name: POD_IP
              valueFrom:
                fieldRef: {fieldPath: status.podIP}
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            # Where Kubernetes does not copy this label from the node, the pod has no zone: see docs/operate/sizing.md.
            - name: POD_ZONE
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['topology.kubernetes.io/zone']
            - name: MEMORY_LIMIT
              valueFrom:
                resourceFieldRef: {resource: limits.memory}
            {{- range .Values.env }}
            - {{ toJson . }}
            {{- end }}
          args:
            - serve
            - {{ include "cairn.bucket" . }}
            - --name=$(POD_NAME)
            - --zone=$(POD_ZONE)
            - --replicas={{ .Values.voters }}
            {{- if .Light }}
            - --light
            {{- end }}
            - --memory-bytes=$(MEMORY_LIMIT)
            - --data-dir=/var/lib/cairn
            - --client-listen=:2379
            - --client-advertise={{ include "cairn.scheme" . }}://$(POD_NAME).{{ include "cairn.host" . }}:2379
            - --peer-listen=:2380
            - --peer-advertise=[$(POD_IP)]:2380
            - --http-listen=:2381
            - --log-format=json
            {{- if include "cairn.secret" . }}
            - --cert-file=/etc/cairn/tls.crt
            - --key-file=/etc/cairn/tls.key
            {{- if .Values.tls.clientCertificates }}
            - --trusted-ca-file=/etc/cairn/ca.crt
            - --client-cert-auth
            {{- end }}
            {{- else }}
            - --insecure-listen
            {{- end }}
            {{- if .Values.encryption.secretName }}
            - {{ include "cairn.keyFlag" . }}
            {{- end }}
            {{- range .Values.args }}
            - {{ quote . }}
            {{- end }}
          ports:
            - {name: client, containerPort: 2379}
            - {name: peer, containerPort: 2380}
            - {name: http, containerPort: 2381}
          livenessProbe:
            httpGet: {path: /livez, port: http}
            timeoutSeconds: 5
            # A node that is stuck checks nothing.
            terminationGracePeriodSeconds: 40
          readinessProbe:
            httpGet: {path: /readyz, port: http}
            periodSeconds: 2
            # Only rollouts and the disruption budget go by this, and they must stop at once.
            failureThreshold: 1
          resources:
            requests: {cpu: {{ quote .Values.cpu }}, memory: {{ .Values.memory }}}
            limits: {memory: {{ .Values.memory }}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/cairn}
            - {name: tmp, mountPath: /tmp}
            {{- if include "cairn.secret" . }}
            - {name: tls, mountPath: /etc/cairn, readOnly: true}
            {{- end }}
            {{- if .Values.encryption.secretName }}
            - {{ include "cairn.keyMount" . }}
            {{- end }}
      volumes:
        {{- with include "cairn.secret" . }}
        - name: tls
          secret: {secretName: {{ quote . }}}
        {{- end }}
        # For `cairn restore`, `undo` and `import`.
        - {name: tmp, emptyDir: {}}
        {{- if .Values.encryption.secretName }}
        - {{ include "cairn.keyVolume" . }}
        {{- end }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ if .Light }}{{ .Values.light.storage }}{{ else }}{{ .Values.storage.size }}{{ end }}}
{{- end }}
{{- include "cairn.eachSet" (list "cairn.statefulSet" .) }}
