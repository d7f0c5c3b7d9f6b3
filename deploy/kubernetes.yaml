# Three secured nodes, in any namespace. deploy/README.md has the steps, and makes the secret.
apiVersion: v1
kind: Service
metadata:
  name: keelson
spec:
  # Each pod has a name of its own, also while it is not ready: it needs its peers to become so.
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: keelson}
  ports: [{name: https, port: 7420}]
---
apiVersion: v1
kind: Service
metadata:
  name: keelson-client
spec:
  # Clients get only the pods that are ready.
  selector: {app: keelson}
  ports: [{name: https, port: 7420}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: keelson
spec:
  # The default policy also keeps an unready pod while another is down. It may be unready for one replica, and vote for all others.
  maxUnavailable: 1
  selector:
    matchLabels: {app: keelson}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: keelson
spec:
  serviceName: keelson
  replicas: 3
  podManagementPolicy: Parallel # No node is ready before the cluster is founded, or without a majority.
  # A rolling update would stop a pod while another is down, whatever the disruption budget says. kubernetes-rollout.sh does not.
  updateStrategy: {type: OnDelete, rollingUpdate: null}
  selector:
    matchLabels: {app: keelson}
  template:
    metadata:
      labels: {app: keelson}
    spec:
      terminationGracePeriodSeconds: 30
      automountServiceAccountToken: false
      enableServiceLinks: false # They would be KEELSON_ variables, which a node reads as flags.
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: keelson}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule # A volume would keep its pod in the wrong zone for good.
          labelSelector:
            matchLabels: {app: keelson}
      containers:
        - name: keelson
          image: keelson
          imagePullPolicy: IfNotPresent
          args:
            - node
            - --dir=/var/lib/keelson/data
            - --certs=/etc/keelson/certs
            - --witness-dir=/run/keelson
            - --listen=0.0.0.0:7420
            - --advertise=$(POD).keelson.$(NAMESPACE).svc:7420
            - --join=keelson-0.keelson.$(NAMESPACE).svc:7420,keelson-1.keelson.$(NAMESPACE).svc:7420,keelson-2.keelson.$(NAMESPACE).svc:7420
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            # Kubernetes 1.35 and later copy this label from the pod's machine.
            - {name: KEELSON_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
          ports: [{name: https, containerPort: 7420}]
          startupProbe:
            httpGet: {scheme: HTTPS, port: https, path: /livez}
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /livez}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /readyz}
            periodSeconds: 5
            timeoutSeconds: 3
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi} # The node sizes its caches and buffers by this.
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/keelson}
            - {name: certs, mountPath: /etc/keelson/certs, readOnly: true}
            - {name: witness, mountPath: /run/keelson}
      volumes:
        - name: certs
          secret: {secretName: keelson-node, defaultMode: 0440}
        - name: witness
          emptyDir: {medium: Memory, sizeLimit: 16Mi}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
